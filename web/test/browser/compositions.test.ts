// A browser rewrites the page around a composition, and the editor reads that part again.
import { expect, test } from "vitest";
import { ANCHOR_MARKER, attributesOf } from "../../src/client";
import { BOB, startConversation } from "../support/federation";
import { linesOn, markup } from "../support/markup";
import { inputMethodOf } from "../support/neighbours";
import { Person } from "../support/person";

type Part = string | readonly [string, Record<string, string>];

const LINK = { link: "https://example.org/menu" };

/** Alice's message, in which each anchor has a reply. `kept` are her live items, with their attributes. */
async function alicesMessage(...parts: Part[]) {
  const alice = await startConversation([BOB], (edits) => {
    const message = edits.post("");
    const spans = parts.map((part) => {
      const [text, given] = typeof part === "string" ? [part, {}] : part;
      const reply = text === ANCHOR_MARKER && { reply: `${edits.post("Why?", message.id).id}` };
      return { text, attributes: attributesOf({ ...given, ...reply }) };
    });
    edits.insert(message, undefined, spans);
  });
  const bob = await Person.arrive(BOB, alice.id);
  const message = alice.document?.messages[0] ?? expect.unreachable();
  const becomes = (text: string) => expect.poll(() => message.text).toBe(text);
  const stateOf = (items = message.items.slice()) =>
    items.map(({ char, deleted, attributes }) => [char, deleted, ...attributes]);
  const items = message.items.slice();
  const before = stateOf(items);
  /** Expects that her items from an index on are as she wrote them. */
  const keeps = (from = 0) => expect(stateOf(items.slice(from))).toEqual(before.slice(from));
  return { bob, message, becomes, keeps, ...(await inputMethodOf(bob)) };
}

test.each<Record<string, string>>([
  LINK,
  { bold: "1" },
  { italic: "1", underline: "1" },
  { strike: "1", code: "1" },
])("an accent within %o leaves the other letters alone", async (style) => {
  const { bob, compose, commit, becomes, keeps } = await alicesMessage(
    "See ",
    ["caf menu", style],
    " today",
  );
  await bob.point(0, "caf ");
  await bob.press("ArrowLeft");
  await compose("´");
  await becomes("See caf´ menu today");
  await commit("é");
  await becomes("See café menu today");
  keeps();
});

test.each([
  ...["", "h2", "check", "number", "quote", "code"].map((line) => ["an emoji", line]),
  ["a composition", "bullet"],
])(
  "%s over the end of a '%s' line keeps the words, link and inline reply around it",
  async (how, line) => {
    const marker: Part = ["\n", line ? { line } : {}];
    const { bob, compose, commit, becomes, message } = await alicesMessage(
      ...[marker, "one two", marker, ["the menu", LINK] as const, ["now", { bold: "1" }] as const],
      ...[ANCHOR_MARKER, "."],
    );
    await bob.point(0, "twothe", "select");
    if (how === "a composition") await compose("か");
    await commit("😀");
    await becomes(`\none 😀 menunow${ANCHOR_MARKER}.`);
    const textWith = (key: string) =>
      message.runs.flatMap(({ text, attributes }) => (attributes.has(key) ? text : [])).join("");
    expect(textWith("link")).toContain(" menu");
    expect(["bold", "reply", "line"].map(textWith)).toEqual(["now", ANCHOR_MARKER, line && "\n"]);
  },
);

test.each([
  ["ends a line", ["Go", ANCHOR_MARKER], ["End"]],
  ["is within a line", ["Go", ANCHOR_MARKER, "!"], ["End", "ArrowLeft"]],
  ["follows the caret", ["Go", ANCHOR_MARKER], ["End", "ArrowLeft"]],
  ["is alone in its line", ["Go\n", ANCHOR_MARKER], ["Control+End"]],
  ["follows another", ["Go", ANCHOR_MARKER, ANCHOR_MARKER], ["End"]],
])("a cancelled composition keeps an inline reply that %s", async (_where, parts, keys) => {
  const { bob, compose, becomes, keeps, message } = await alicesMessage(...parts);
  await bob.point(0, "G");
  await bob.press(...keys);
  await compose("か");
  await expect.poll(() => message.text).toContain("か");
  const typed = message.text.replace("か", "x");
  await compose("");
  await becomes(parts.join(""));
  await bob.type("x");
  await becomes(typed);
  keeps();
});

const MENU: Part = ["menu", LINK];

test.each<[string, Part[]]>([
  ["a link before an inline reply", ["Plan\n", MENU, ANCHOR_MARKER, " today"]],
  ["a first link before an inline reply", [MENU, ANCHOR_MARKER, " today"]],
  ["a line before an inline reply", ["Plan\nmenu", ANCHOR_MARKER]],
  ["a link after an inline reply", ["Plan", ANCHOR_MARKER, MENU]],
  ["a link between inline replies", ["Plan", ANCHOR_MARKER, MENU, ANCHOR_MARKER]],
  ["a link within a line", ["A ", MENU, " today"]],
])("keys and a composition take the place of %s", async (_what, parts) => {
  for (const word of ["Lunch", "漢字"]) {
    const { bob, compose, commit, becomes, message } = await alicesMessage(...parts);
    const before = message.text;
    await bob.point(0, "menu", "select");
    if (word === "Lunch") {
      await bob.type(word);
    } else {
      for (const text of ["k", "か", "かんじ"]) {
        await compose(text);
        await becomes(before.replace("menu", text));
      }
      await commit(word);
    }
    await becomes(before.replace("menu", word));
  }
});

test("dictated lines over a selection of several lines keep their breaks", async () => {
  const { bob, commit, becomes } = await alicesMessage("Hi one\ntwo!");
  await bob.point(0, "onetwo", "select");
  await commit("Regards\nBob");
  await becomes("Hi Regards\nBob!");
});

test.each([
  ["bullet", "db1\nthen db2", ""],
  ["bullet", "\n", ""],
  ["bullet", "db1\nthen db2", "db"],
  ["code", "db1\nthen db2", ""],
  ["", "db1\n\nthen db2", ""],
])("in a '%s' line, %j dictated after composing %j is kept whole", async (line, text, composed) => {
  const marker: Part = ["\n", line ? { line } : {}];
  const { bob, compose, commit, becomes, keeps } = await alicesMessage("Do", marker, "Stop  now");
  await bob.point(0, "Stop ");
  if (composed) await compose(composed);
  await becomes(`Do\nStop ${composed} now`);
  await commit(text);
  await bob.type("!");
  await becomes(`Do\nStop ${text}! now`);
  keeps();
});

test("lines that an extension inserts in a list item are all kept", async () => {
  const { bob, becomes, keeps } = await alicesMessage("Do", ["\n", { line: "check" }], "Stop  now");
  await bob.point(0, "Stop ");
  await bob.page.evaluate(String.raw`document.execCommand("insertText", false, "a\nb\nc")`);
  await becomes("Do\nStop a\nb\nc now");
  keeps();
});

async function tickedItem(userAgent?: string) {
  const alice = await startConversation([BOB], (edits) =>
    edits.insert(edits.post(""), undefined, [
      { text: "Do", attributes: attributesOf({}) },
      { text: "\n", attributes: attributesOf({ line: "check", checked: "1" }) },
      { text: "Drain db1", attributes: attributesOf({}) },
    ]),
  );
  const bob = await Person.arrive(BOB, alice.id, { userAgent });
  await bob.point(0, "Drain");
  await bob.press("Home");
  // The editor hears of a moved caret a moment later, and these inputs do not make it look.
  await bob.page.evaluate(() => document.dispatchEvent(new Event("selectionchange")));
  return { alice, bob };
}

test("on Android, Enter before a ticked item leaves it its tick", async () => {
  const { alice, bob } = await tickedItem("Mozilla/5.0 (Linux; Android 10; K) Chrome/140.0.0.0");
  await bob.press("Enter");
  await expect.poll(() => markup(alice)).toBe("Do{check:\n}{check checked:\n}Drain db1");
});

test("a new paragraph with no key before a ticked item leaves it its tick", async () => {
  const { alice, bob } = await tickedItem();
  await bob.page.evaluate(`document.execCommand("insertParagraph")`);
  await expect.poll(() => markup(alice)).toBe("Do{check:\n}{check checked:\n}Drain db1");
  await bob.type("!");
  await expect.poll(() => linesOn(bob)).toEqual(["Do", "check ", "check+ !Drain db1"]);
});

test.each([
  ["code", "cd ", "insertText", "a\n\nb", "cd a\n\nb!x"],
  ["code", "cd x", "insertText", "a\nb\n", "cd xa\nb\n!"],
  ["code", "cd ", "insertParagraph", "", "cd \n!x"],
  ["bullet", "cd ", "insertLineBreak", "", "cd \n!x"],
  ["bullet", "cd x", "insertLineBreak", "", "cd x\n!"],
  ["bullet", "cd x", "insertText", "a\nb\n\nc", "cd xa\nb\nc!"],
  ["quote", "cd ", "insertLineBreak", "", "cd \n!x"],
])(
  "in a %s line after %j, an extension's %s %j keeps its lines",
  async (line, words, command, text, result) => {
    const { bob, becomes, keeps } = await alicesMessage("Do", ["\n", { line }], "cd x");
    await bob.point(0, words);
    await bob.page.evaluate(`document.execCommand("${command}", false, ${JSON.stringify(text)})`);
    await bob.type("!");
    await becomes(`Do\n${result}`);
    keeps();
  },
);

test.each([
  ["org/", "after", "lunch", "https://example.org/lunchmenu"],
  ["menu", "select", "lunch", "https://example.org/lunch"],
] as const)(
  "an address with %j (%s) and then %j composed leads to %s",
  async (words, how, text, link) => {
    const { bob, compose, commit, message } = await alicesMessage("A ", [LINK.link, LINK], " z");
    const links = () =>
      message.runs.flatMap(({ text, attributes }) =>
        attributes.has("link") ? Array.from(text, () => attributes.get("link")) : [],
      );
    const leadsTo = (href: string) => expect.poll(links).toEqual(Array.from(href, () => href));
    await bob.point(0, words, how);
    await compose(text);
    await commit(text);
    await expect.poll(() => message.text).toBe(`A ${link} z`);
    await leadsTo(link);
    if (how === "select") await bob.press("Control+z");
    await bob.press("Control+z");
    await expect.poll(() => message.text).toBe(`A ${LINK.link} z`);
    await leadsTo(LINK.link);
  },
);

test("only a safe link is read from the page", async () => {
  const { bob, becomes, message } = await alicesMessage("See");
  await bob.point(0, "See");
  await bob.editor(0).evaluate((editor) => {
    const html = '<a href="javascript:void 0">a</a><span class="anchor" data-reply="x"></span>';
    editor.firstElementChild?.insertAdjacentHTML("beforeend", html);
  });
  await becomes("Seea");
  expect(message.runs.map(({ attributes }) => attributes.size)).toEqual([0]);
});
