import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import type { Locator } from "playwright-core";
import { expect, test } from "vitest";
import { ALICE, BOB, CAROL, startConversation } from "../support/federation";
import { Person } from "../support/person";
import { inspectWideAndNarrow } from "../support/situations";
import {
  attach,
  attachNamed,
  bobAttaches,
  named,
  pastePicture,
  seesPicture,
} from "../support/files";

async function drop(target: Locator, name: string, bytes: number): Promise<void> {
  await target.evaluate(
    (element, { name, bytes }) => {
      const dataTransfer = new DataTransfer();
      dataTransfer.items.add(new File([new Uint8Array(bytes)], name));
      const { right, bottom } = element.getBoundingClientRect();
      const place = { clientX: right - 5, clientY: bottom - 5, bubbles: true, cancelable: true };
      element.dispatchEvent(new DragEvent("drop", { dataTransfer, ...place }));
    },
    { name, bytes },
  );
}

test("a pasted picture shows at another domain, and survives moving, undo and playback", async () => {
  const alice = await startConversation([BOB, CAROL]);
  const bob = await Person.arrive(BOB, alice.id);
  const carol = await Person.arrive(CAROL, alice.id, { colorScheme: "dark" });
  const stored = () => alice.document?.messages[0]?.text;
  await bob.composer.click();
  await bob.type("Errors:\n");
  await pastePicture(bob);
  await seesPicture(carol);
  await bob.type("!");
  await expect.poll(stored).toBe("Errors:\n\ufffc!");
  await inspectWideAndNarrow(carol, "picture");

  await bob.press("Shift+ArrowLeft", "Shift+ArrowLeft", "Control+x", "Control+Home", "Control+v");
  await expect.poll(stored).toBe("\ufffc!Errors:\n");
  await bob.press("ArrowLeft", "Backspace");
  await expect.poll(stored).toBe("!Errors:\n");
  await bob.press("Control+z");
  await expect.poll(stored).toBe("\ufffc!Errors:\n");
  await seesPicture(bob);

  await carol.page.getByLabel("Picture: image.png").click();
  await carol.page.locator(".whole-picture").waitFor();
  await carol.inspect("picture-dialog");
  await carol.press("Escape");
  await carol.page.goto(`/#/${alice.id}?history=1`);
  await seesPicture(carol);
});

test("a drawing is only ever downloaded, by keyboard too, and alone makes a message", async () => {
  const alice = await startConversation([BOB]);
  const bob = await Person.arrive(BOB, alice.id);
  const svg = '<svg xmlns="http://www.w3.org/2000/svg" onload="localStorage.ran=1"/>';
  await attach(bob, { name: "plan.svg", mimeType: "image/svg+xml", buffer: Buffer.from(svg) });
  await bob.editor(0).getByText("plan.svg").waitFor();
  await attach(bob, { name: "fake.png", mimeType: "image/png", buffer: Buffer.from(`${svg} `) });
  await bob.editor(0).getByText("fake.png").waitFor();
  await bob.page.goto("/#/");

  const reader = await Person.arrive(ALICE, alice.id);
  await reader.editor(0).getByText("fake.png").waitFor();
  await reader.editor(0).focus();
  const downloading = reader.page.waitForEvent("download");
  await reader.press("Tab", "Enter");
  const download = await downloading;
  expect(download.suggestedFilename()).toBe("plan.svg");
  expect(readFileSync(await download.path(), "utf8")).toBe(svg);
  await expect(reader.page.goto(download.url())).rejects.toThrow(/Download is starting|ABORTED/);
  expect(await reader.page.evaluate(() => localStorage.getItem("ran"))).toBeNull();
  expect(alice.document?.messages[0]?.text).toBe("\ufffc\ufffc");
});

test("a dropped file counts as an edit of another's message, or starts one", async () => {
  const alice = await startConversation([BOB], (edits) => edits.post("Logs:"));
  const bob = await Person.arrive(BOB, alice.id);
  await drop(bob.editor(0), "db.log", 5_000_000);
  await bob.reads(`Edited by ${BOB}`);
  await drop(bob.page.locator(".scroller"), "web.log", 10);
  await expect
    .poll(() => alice.document?.messages.map(({ text }) => text))
    .toEqual(["Logs:\ufffc", "\ufffc"]);

  await drop(bob.editor(0), "core", (100 << 20) + 1);
  await bob.reads("A file is at most 100 MB.");
  await inspectWideAndNarrow(bob, "files");
});

test("an upload shows progress, keeps its place amid typing, and can be tried again", async () => {
  const alice = await startConversation([BOB]);
  const bob = await Person.arrive(BOB, alice.id);
  const file = { name: "dump.bin", mimeType: "", buffer: randomBytes(300_000) };
  const outage = new AbortController();
  const failing = once(outage.signal, "abort");
  await bob.page.route(/\/files\?/, (route) => failing.then(() => route.abort()));
  await bob.composer.click();
  await bob.type("Here");
  await attach(bob, file);
  await attach(bob, { ...file, name: "second.bin" });
  await bob.page.getByRole("progressbar", { name: "Uploading dump.bin" }).waitFor();
  await bob.type(" it is");
  outage.abort();
  await expect.poll(() => bob.button("Try again").count()).toBe(2);
  await bob.page.unrouteAll();

  await bob.button("Try again").first().click();
  const stored = () => alice.document?.messages.map(({ text }) => text);
  await expect.poll(stored).toEqual(["Here\ufffc it is"]);

  await bob.page.goto(`/#/${(await startConversation([BOB], (edits) => edits.post("Other"))).id}`);
  await bob.sees("Other");
  await bob.button("Try again").click();
  await expect.poll(stored).toEqual(["Here\ufffc it is", "\ufffc"]);
});

test("Markdown's marks do not take a file with them", async () => {
  const { bob, arrive, becomes } = await bobAttaches();
  await attachNamed(bob, "a");
  await arrive("a");
  await bob.type("```\n[see](https://example.org/");
  await attachNamed(bob, "b");
  await arrive("b");
  await bob.type(")");
  await becomes("[a]```\n[see](https://example.org/[b])");
});

test("a file that is cut with an address comes back, in code too", async () => {
  const { bob, arrive, becomes } = await bobAttaches();
  await bob.type("https://example.org/");
  await attachNamed(bob, "a");
  await arrive("a");
  await bob.press("Control+a", "Control+x", "Control+v", "1");
  await becomes("https://example.org/[a]1");
  await bob.press("Control+a", "Control+x");
  await bob.type("```\n");
  await bob.press("Control+v", "2");
  await becomes("\nhttps://example.org/[a]12");
});

test("a cut file replaces nothing in another conversation, and comes back in its own", async () => {
  const { alice, bob, arrive, becomes } = await bobAttaches();
  const other = await startConversation([BOB], (edits) => edits.post("Other"));
  await bob.type("Here");
  await attachNamed(bob, "a");
  await arrive("a");
  await bob.press("Shift+ArrowLeft", "Control+x");
  await becomes("Here");
  await bob.page.goto(`/#/${other.id}`);
  await bob.sees("Other");
  await bob.point(0, "Other", "select");
  await bob.press("Control+v", "End", "!");
  await bob.reads("Files of another conversation are left out");
  await expect.poll(() => named(other)).toEqual(["Other!"]);
  await bob.page.goto(`/#/${alice.id}`);
  await bob.sees("Here");
  await bob.point(0, "Here");
  await bob.press("Control+v");
  await becomes("Here[a]");
});

test("an inline reply to a file quotes its name", async () => {
  const { bob, arrive } = await bobAttaches();
  await attachNamed(bob, "a");
  await arrive("a");
  await bob.press("Control+Alt+m");
  expect(await bob.page.locator(".quote span").innerText()).toBe("[a]");
});

test("a cut file comes back in a paste as plain text, and other programs get its name", async () => {
  const { bob, arrive, becomes } = await bobAttaches();
  await bob.type("Here");
  await attachNamed(bob, "a");
  await arrive("a");
  await bob.press("Shift+ArrowLeft", "Control+x", "Home", "Control+Shift+v");
  await becomes("[a]Here");
  await bob.press("Control+a", "Control+x", "Control+Shift+v", "!");
  await becomes("[a]Here!");
  expect(await bob.page.locator("article .file").count()).toBe(1);
  expect(await bob.page.evaluate(() => navigator.clipboard.readText())).toBe("[a]Here");
});
