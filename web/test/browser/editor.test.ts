import { expect, test } from "vitest";
import { attributesOf } from "../../src/client";
import { ALICE, BOB, CAROL, startConversation } from "../support/federation";
import { bobComposes, markup } from "../support/markup";
import { Person } from "../support/person";

test("Markdown-style typing gives all the rich text", async () => {
  const { bob, stored } = await bobComposes();
  await bob.type(
    "# Plan\n**b** _i_ ~~s~~ `c` [docs](example.org/d) https://example.org/x max_pool_size\n- one\n",
  );
  await bob.press("Tab");
  await bob.type("two\n\n\n1. first\n\n[] todo\n\n> said\n\n```a **b**");
  await expect
    .poll(stored)
    .toBe(
      "{h1:\n}Plan\n{bold:b} {italic:i} {strike:s} {code:c} {link=https://example.org/d:docs} " +
        "{link=https://example.org/x:https://example.org/x} max_pool_size{bullet:\n}one{bullet indent:\n}two" +
        "{number:\n}first{check:\n}todo{quote:\n}said{code:\n}a **b**",
    );
  await bob.page.locator("[data-line=check]").click({ position: { x: 8, y: 10 } });
  await expect.poll(stored).toContain("{check checked:\n}todo");
});

test("the toolbar, shortcuts and the link dialog format the selection", async () => {
  const { bob, stored } = await bobComposes();
  await bob.type("one two three");
  await bob.point(0, "one", "select");
  await bob.button("Bold").click();
  await bob.press("Control+u");
  expect(await bob.button("Underline").getAttribute("aria-pressed")).toBe("true");
  await bob.point(0, "three", "select");
  await bob.press("Control+k");
  await bob.page.getByLabel("Address").fill("javascript:alert(1)");
  await bob.press("Enter");
  await bob.reads("Give a web address");
  await bob.page.getByLabel("Address").fill("example.org");
  await bob.press("Enter", "Control+Shift+Digit8");
  await expect
    .poll(stored)
    .toBe("{bullet:\n}{bold underline:one} two {link=https://example.org:three}");
});

test("pasting keeps structure and styles, and nothing that could run", async () => {
  const { bob, stored } = await bobComposes();
  await bob.paste({
    "text/plain": "unused",
    "text/html": `<b style="font-weight:normal"><h2>Steps</h2>
      <ol><li><p><span style="font-weight:700">Drain</span> it</p><ul><li>gently</li></ul></li></ol>
      <pre>a\n  b</pre>
      <p><a href="javascript:alert(1)">bad</a> <a href="https://example.org/">good</a><script>alert(1)</script></p></b>`,
  });
  await expect
    .poll(stored)
    .toBe(
      "{h2:\n}Steps{number:\n}{bold:Drain} it{bullet indent:\n}gently{code:\n}a{code:\n}  b\nbad {link=https://example.org/:good}",
    );
});

test("copying within the app, and pasting plain text, lose nothing", async () => {
  const conversation = await startConversation([BOB]);
  const bob = await Person.arrive(BOB, conversation.id);
  await bob.composer.click();
  await bob.paste({ "text/plain": "<b>a</b>\n\n  b" });
  await bob.sees("<b>a</b>\n\n  b");
  await bob.type("\n[x] **done**\nnext");
  await bob.press("Control+a", "Control+c", "Control+Enter", "Control+v");
  await expect
    .poll(() => markup(conversation, 1))
    .toBe("<b>a</b>\n\n  b{check checked:\n}{bold:done}{check:\n}next");
});

test("a paste larger than one delta reaches everyone; one too large is refused once", async () => {
  const conversation = await startConversation([BOB]);
  const bob = await Person.arrive(BOB, conversation.id);
  const log = `${"x".repeat(199)}\n`.repeat(2000) + "end";
  await bob.composer.click();
  await bob.paste({ "text/plain": log });
  await expect.poll(() => conversation.document?.messages[0]?.text === log).toBe(true);
  await bob.paste({ "text/plain": "y".repeat(4_000_000) });
  await bob.reads("more text than one message can hold");
  await bob.type("!");
  await expect.poll(() => conversation.document?.messages[0]?.text.slice(-5)).toBe("\nend!");
});

test("other people's markup and unsafe links stay plain text", async () => {
  const text = '<img src="x" onerror="alert(1)">';
  const { id } = await startConversation([BOB], (edits) => {
    const message = edits.post(text);
    edits.setAttribute("title", text);
    edits.format(message, message.items.slice(), attributesOf({ link: "javascript:alert(1)" }));
  });
  const bob = await Person.arrive(BOB, id);
  await bob.sees(text);
  expect(await bob.page.locator("main a[href^=javascript], img[src=x]").count()).toBe(0);
});

test("remote edits during composition", async () => {
  const { id } = await startConversation([BOB], (edits) => {
    edits.post("The city is .\nSecond");
    edits.post("Other");
  });
  const [alice, bob] = [await Person.arrive(ALICE, id), await Person.arrive(BOB, id)];
  const inputMethod = await bob.context.newCDPSession(bob.page);
  const compose = (text: string) =>
    inputMethod.send("Input.imeSetComposition", {
      text,
      selectionStart: text.length,
      selectionEnd: text.length,
    });

  await bob.point(0, "city is ");
  await compose("t");
  await compose("とう");
  await alice.sees("The city is とう.\nSecond", "Other");
  await alice.point(0, "Second");
  await alice.type(" line");
  await alice.point(1, "Other");
  await alice.type(" message");
  await alice.point(0, "The ");
  await alice.type("big ");
  await alice.hasStatus("Saved");
  await bob.sees("The city is とう.\nSecond", "Other message");
  await compose("とうきょう");
  await alice.sees("The big city is とうきょう.\nSecond line", "Other message");
  await inputMethod.send("Input.insertText", { text: "東京" });

  await bob.sees("The big city is 東京.\nSecond line", "Other message");
  await bob.type("!");
  await alice.sees("The big city is 東京!.\nSecond line", "Other message");
});

test("composition can start a new message", async () => {
  const { bob, stored } = await bobComposes();
  const inputMethod = await bob.context.newCDPSession(bob.page);
  for (const text of ["ㅎ", "하", "한"]) {
    await inputMethod.send("Input.imeSetComposition", { text, selectionStart: 1, selectionEnd: 1 });
    await expect.poll(stored).toBe(text);
  }
  await inputMethod.send("Input.insertText", { text: "한" });
  await bob.type("!");
  await expect.poll(stored).toBe("한!");
});

test("a very long paragraph edits and copies as one", async () => {
  const text = `${"word ".repeat(399)}edge next ${"more ".repeat(3000)}end`;
  const conversation = await startConversation([BOB], (edits) => edits.post(text));
  const bob = await Person.arrive(BOB, conversation.id);
  await bob.point(0, "edge next");
  await bob.press(...Array<string>(4).fill("ArrowLeft"), "Backspace");
  await bob.type("-");
  const edited = text.replace("edge next", "edge-next");
  await expect.poll(() => conversation.document?.messages[0]?.text === edited).toBe(true);
  await bob.press("Control+a", "Control+c");
  expect(await bob.page.evaluate(() => navigator.clipboard.readText())).toBe(edited);
});

test.each([
  ["combining marks", "\u0301\u0316".repeat(60_000), 510],
  ["Thai without a space", "กา".repeat(60_000), 4010],
  ["anchors of nothing", "\ufffc".repeat(80_000), 10],
])("a message of %s is drawn in small parts, and keeps its text", async (_, flood, mostInPart) => {
  const conversation = await startConversation([BOB], (edits) => edits.post(`ab ${flood}`));
  const bob = await Person.arrive(BOB, conversation.id);
  const largest = await bob
    .editor(0)
    .evaluate(({ children }) =>
      Math.max(...[...children].map((it) => it.textContent.length + it.childElementCount)),
    );
  expect(largest).toBeLessThanOrEqual(mostInPart);
  await bob.point(0, "a");
  await bob.type("-");
  await expect.poll(() => conversation.document?.messages[0]?.text === `a-b ${flood}`).toBe(true);
});

test("typing in a program's line that ends in CR LF changes nothing else", async () => {
  const conversation = await startConversation([BOB], (edits) => edits.post("one two\r\nthree"));
  const bob = await Person.arrive(BOB, conversation.id);
  await bob.point(0, "one");
  await bob.type("!");
  await expect
    .poll(() => conversation.document?.messages[0]?.runs)
    .toMatchObject([{ deleted: 0, text: "one! two\r\nthree" }]);
});

test("each of a pasted page's blocks is a line", async () => {
  const { bob, stored } = await bobComposes();
  const html =
    "<header>a</header><details><summary>b</summary>c</details><footer>d</footer>" +
    '<span style="display: block">e</span><span style="white-space: break-spaces">f\n g</span>' +
    "<table><tr><td><p>h</p></td><td><p>i</p></td></tr></table>";
  await bob.paste({ "text/html": html, "text/plain": "" });
  await expect.poll(stored).toBe("a\nb\nc\nd\ne\nf\n g\nh | i");
});

test("typing goes on in a message that someone deletes, which goes if it is left empty", async () => {
  const conversation = await startConversation([BOB], (edits) =>
    ["one", "two"].map((it) => edits.post(it)),
  );
  const bob = await Person.arrive(BOB, conversation.id);
  const remove = (index: number) =>
    conversation.edit((edits) =>
      edits.deleteMessage(conversation.document?.messages[index] ?? expect.unreachable()),
    );
  await bob.point(0, "one");
  remove(0);
  await bob.sees("", "two");
  await bob.type("once more");
  await expect.poll(() => markup(conversation)).toBe("once more");

  await bob.point(1, "two");
  remove(1);
  await bob.sees("once more", "");
  await bob.press("Alt+ArrowUp");
  await bob.sees("once more");
});

test("typing that runs on after losing the right to edit starts no shortcut", async () => {
  const conversation = await startConversation([BOB], (edits) => edits.post("one"));
  const bob = await Person.arrive(BOB, conversation.id);
  await bob.point(0, "one");
  await bob.holdClock();
  await bob.type(" o");
  await bob.hasStatus("Saved");
  conversation.edit((edits) => edits.setParticipant(BOB, "reader"));
  await bob.reads("Read only");
  await bob.type("cc");
  expect(await bob.page.getByRole("dialog").count()).toBe(0);

  await bob.holdClock(3000);
  await bob.type("c");
  await bob.page.locator(".refused").getByText("ccc", { exact: true }).waitFor();
  expect(await bob.page.getByRole("dialog").count()).toBe(0);

  await bob.press("Escape");
  await bob.holdClock(3000);
  await bob.type("c");
  await bob.page.getByRole("dialog").waitFor();
});

test("emoji next to emoji", async () => {
  const { id } = await startConversation([BOB], (edits) => edits.post("a😀b🇯🇵👨‍👩‍👧c"));
  const [alice, bob] = [await Person.arrive(ALICE, id), await Person.arrive(BOB, id)];
  await alice.point(0, "a");
  await bob.point(0, "🇯🇵");
  await Promise.all([alice.type("😁"), bob.press("Backspace")]);
  await bob.sees("a😁😀b👨‍👩‍👧c");
  await alice.page.reload();
  await alice.sees("a😁😀b👨‍👩‍👧c");
});

test("undo among others", async () => {
  const { id } = await startConversation([BOB], (edits) => edits.post("Note: "));
  const [alice, bob] = [await Person.arrive(ALICE, id), await Person.arrive(BOB, id)];
  // A pause in typing would start a new step to undo, so Bob's clock stands still.
  await bob.holdClock();
  await bob.point(0, "Note: ");
  await bob.press("Control+z");
  await bob.type("the disk is full");
  await alice.sees("Note: the disk is full");
  await alice.point(0, "the ");
  await alice.type("backup ");
  await bob.sees("Note: the backup disk is full");

  await bob.press("Control+z");
  await alice.sees("Note: backup ");
  await bob.press("Control+Shift+z");
  await alice.sees("Note: the backup disk is full");
  await bob.sees("Note: the backup disk is full");
});

test("the page holds still", async () => {
  const lines = Array.from({ length: 120 }, (_, i) => `Line ${i}.`).join("\n");
  const conversation = await startConversation([BOB, CAROL], (edits) => {
    for (let i = 0; i < 150; i++) edits.post(`Message ${i}`);
    edits.post(lines);
  });
  const carol = await Person.arrive(CAROL, conversation.id);
  const bob = await Person.arrive(BOB, conversation.id);
  const last = -1;
  await bob.point(last, "Line 118.");
  await bob.type(" mine");
  await bob.point(last, "mine", "select");
  const reading = bob.page.getByText("Line 60.", { exact: true });
  await reading.evaluate((line) => line.scrollIntoView({ block: "center" }));
  const topOf = async () => (await reading.boundingBox())?.y;
  const top = await topOf();

  await carol.point(last, "Line 70.");
  const caret = bob.page.locator(".remote-caret[data-name=carol]");
  await expect.poll(() => bob.aroundCaret("carol")).toEqual(["Line 70.", ""]);
  conversation.edit((edits) => {
    const { messages } = edits.document;
    const [first, long] = [messages[0], messages.at(-1)];
    if (!first || !long) return;
    for (let i = 0; i < 40; i++) edits.post("A reply far above", first.id);
    edits.delete(long, long.items.slice(8, 24));
    edits.insert(long, long.items.before(32), [{ text: "New\n".repeat(9), attributes: new Map() }]);
    edits.insert(long, long.items.before(long.items.length), [
      { text: " The end.", attributes: new Map() },
    ]);
  });
  await bob.reads("The end.");

  expect(await topOf()).toBe(top);
  expect(await bob.page.evaluate(() => getSelection()?.toString())).toBe("mine");
  await expect.poll(() => bob.aroundCaret("carol")).toEqual(["Line 70.", ""]);
  await carol.page.close();
  await caret.waitFor({ state: "detached" });
  expect(await topOf()).toBe(top);
});
