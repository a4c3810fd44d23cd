import { micromark } from "micromark";
import { gfmStrikethrough, gfmStrikethroughHtml } from "micromark-extension-gfm-strikethrough";
import { expect, test } from "vitest";
import {
  ANCHOR_MARKER,
  attributesOf,
  type ExportFormat,
  HttpApi,
  type Message,
} from "../../src/client";
import { BOB, credentialsOf, homeOf, join, startConversation } from "../support/federation";
import { Person } from "../support/person";
import { writeRandomThreads } from "../support/random-threads";
import { readHtml, readScreen } from "../support/readings";

const SEEDS = Array.from({ length: Number(process.env.EXPORT_SEEDS ?? 8) }, (_, i) => i + 1);
/** Few enough for all to be in the page. */
const MESSAGES = 90;

test.for(SEEDS)(
  "random threads read back from both exports as the screen shows them, seed %i",
  async (seed) => {
    const { id, version } = await startConversation([BOB], (edits) =>
      writeRandomThreads(edits, seed, MESSAGES),
    );
    const copy = await join(BOB, id);
    await expect.poll(() => copy.version).toBeGreaterThanOrEqual(version);
    await expect.poll(() => copy.document?.messages.length).toBe(MESSAGES);
    const { page } = await Person.arrive(BOB, id);
    const screen = await readScreen(page);
    expect(screen.length).toBeGreaterThan(MESSAGES / 2);

    const api = new HttpApi(() => homeOf(BOB).urls, (await credentialsOf(BOB)).token);
    const exported = async (format: ExportFormat) => (await api.export(id, format)).text();
    expect(await readHtml(page, await exported("html"))).toEqual(screen);
    // Not the library that wrote it.
    const parsed = micromark(await exported("markdown"), {
      allowDangerousHtml: true,
      extensions: [gfmStrikethrough()],
      htmlExtensions: [gfmStrikethroughHtml()],
    });
    expect(await readHtml(page, parsed)).toEqual(screen);
  },
);

test("a marker that crossed a message's deletion is exported as the screen shows it", async () => {
  const conversation = await startConversation([BOB], (edits) => {
    const [answered, styled, typedIn] = [edits.post("A"), edits.post("B"), edits.post("C")];
    const reply = edits.post("Why?", answered.id);
    for (const message of [answered, styled, typedIn]) edits.deleteMessage(message);
    const cross = (message: Message, text: string, attributes: Record<string, string>) => {
      edits.insert(message, undefined, [{ text, attributes: attributesOf(attributes) }]);
    };
    cross(answered, ANCHOR_MARKER, { reply: String(reply.id) });
    cross(answered, "\n", { first: "1", line: "bullet" });
    cross(styled, "\n", { first: "1", line: "h1" });
    cross(typedIn, "Late", {});
  });
  const bob = await Person.arrive(BOB, conversation.id);
  await bob.sees("Why?", "Late");
  const screen = await readScreen(bob.page);
  expect(screen[0]?.byline).toBe("This message was deleted.");
  const api = new HttpApi(() => homeOf(BOB).urls, (await credentialsOf(BOB)).token);
  const html = await (await api.export(conversation.id, "html")).text();
  expect(await readHtml(bob.page, html)).toEqual(screen);
});

test("right-to-left lines keep the screen's order in the HTML export", async () => {
  const sentence = "שלום Alice שלחה אל Bob היום";
  const { id } = await startConversation([BOB], (edits) => {
    const message = edits.post("");
    for (const line of ["", "h1", "bullet", "number", "check", "quote", "code"])
      edits.insert(message, undefined, [
        { text: "\n", attributes: attributesOf(line ? { line } : {}) },
        { text: sentence, attributes: attributesOf({}) },
      ]);
    const reply = String(edits.post("Why?", message.id).id);
    const anchor = { text: ANCHOR_MARKER, attributes: attributesOf({ reply }) };
    edits.insert(message, message.items.before(message.items.length), [anchor]);
  });
  const bob = await Person.arrive(BOB, id);
  const api = new HttpApi(() => homeOf(BOB).urls, (await credentialsOf(BOB)).token);
  const html = await (await api.export(id, "html")).text();
  await bob.page.goto("about:blank");
  await bob.page.setContent(html);
  const orders = await bob.page.evaluate(() => {
    const walker = document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT);
    const orders: string[] = [];
    for (let node = walker.nextNode(); node instanceof Text; node = walker.nextNode()) {
      const text = node;
      const leftOf = (name: string) => {
        const range = new Range();
        range.setStart(text, text.data.indexOf(name));
        range.setEnd(text, range.startOffset + name.length);
        return range.getBoundingClientRect().left;
      };
      if (text.data.includes("Bob")) orders.push(leftOf("Bob") < leftOf("Alice") ? "rtl" : "ltr");
    }
    return orders;
  });
  await bob.screenshot("export-right-to-left");
  expect(orders).toEqual(Array<string>(8).fill("rtl"));
});
