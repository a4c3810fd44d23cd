import { expect, test } from "vitest";
import { attributesOf } from "../../src/client";
import { ALICE, BOB, startConversation } from "../support/federation";
import { bobComposes, linesOn } from "../support/markup";
import { neighbours } from "../support/neighbours";
import { Person } from "../support/person";

test("each keystroke in the title is saved, without leaving the field", async () => {
  const conversation = await startConversation([BOB], (edits) =>
    edits.setAttribute("title", "Disk"),
  );
  const [alice, bob] = [
    await Person.arrive(ALICE, conversation.id),
    await Person.arrive(BOB, conversation.id),
  ];
  const titleOf = (person: Person) => person.page.getByLabel("Title", { exact: true });
  await titleOf(bob).click();
  await bob.press("End");
  await bob.type(" is full");
  await bob.hasStatus("Saved");
  await expect.poll(() => titleOf(alice).inputValue()).toBe("Disk is full");

  await titleOf(alice).click();
  await alice.press("Home");
  await alice.type("Urgent: ");
  await expect.poll(() => titleOf(bob).inputValue()).toBe("Urgent: Disk is full");
  await bob.type(" again");
  await bob.hasStatus("Saved");
  await bob.page.reload();
  await expect.poll(() => titleOf(bob).inputValue()).toBe("Urgent: Disk is full again");
});

test("a line break in a title shows as a space, and does not move the caret", async () => {
  const { alice, bob, aliceTypes } = await neighbours("Text");
  const field = bob.page.getByLabel("Title", { exact: true });
  alice.edit((edits) => edits.setAttribute("title", "Full\non db7"));
  await expect.poll(() => field.inputValue()).toBe("Full on db7");
  await field.focus();
  await bob.press("End", "ArrowLeft", "ArrowLeft", "ArrowLeft");
  await aliceTypes(4, "!");
  await bob.sees("Text!");
  await bob.type("old ");
  await expect.poll(() => alice.document?.attributes.get("title")).toBe("Full on old db7");
});

test.each([
  ["Escape", (bob: Person) => bob.press("Escape")],
  ["Cancel", (bob: Person) => bob.button("Cancel").click()],
  ["Close", (bob: Person) => bob.button("Close").click()],
  ["a click outside", (bob: Person) => bob.page.mouse.click(600, 700)],
])("typing goes on at the caret after a dialog is closed with %s", async (_how, close) => {
  const { bob, stored } = await bobComposes();
  await bob.type("one three");
  await bob.point(0, "one ");
  await bob.press("Control+k");
  await bob.page.getByLabel("Address").fill("example");
  await close(bob);
  await bob.type("twoo");
  await bob.press("Backspace", "Space");
  await expect.poll(stored).toBe("one two three");
});

test.each(["Home", "Control+Home"])(
  "%s works straight after a message gains the focus",
  async (key) => {
    const { bob, stored } = await bobComposes();
    await bob.type("two");
    await bob.press("Control+Enter");
    await bob.page.clock.setFixedTime(Date.now());
    await bob.press("Alt+ArrowUp", key);
    await bob.type("one ");
    await expect.poll(stored).toBe("one two");
  },
);

test("a line keeps its tick and its style when lines come and go above it", async () => {
  const { bob } = await bobComposes();
  await bob.type("[x] Milk\nEggs\n\n\n# Plan");
  await bob.point(0, "Milk");
  await bob.press("Home", "Enter");
  await expect
    .poll(() => linesOn(bob))
    .toEqual(["check ", "check+ Milk", "check Eggs", "", "h1 Plan"]);
  await bob.point(0, "Eggs");
  await bob.press("ArrowDown", "Delete");
  await bob.point(0, "Milk");
  await bob.press("ArrowUp", "Delete");
  await expect.poll(() => linesOn(bob)).toEqual(["check+ Milk", "check Eggs", "h1 Plan"]);
  await bob.point(0, "Plan");
  await bob.press("Home", "Enter");
  await expect.poll(() => linesOn(bob)).toEqual(["check+ Milk", "check Eggs", "", "h1 Plan"]);
  await bob.press("Backspace");
  await bob.point(0, "Milk");
  await bob.press("Home", "Shift+ArrowDown", "Backspace");
  await bob.hasStatus("Saved");
  await bob.page.reload();
  await expect.poll(() => linesOn(bob)).toEqual(["check Eggs", "h1 Plan"]);
});

test.each([
  ["```\nls\n```\nafter", ["code ls", "after"]],
  ["```python\na = 1\n\nb = 2\n```\nafter", ["code a = 1", "code ", "code b = 2", "after"]],
  ["```c++\n# x\n```", ["code # x", ""]],
  ["```ls```", ["code ls"]],
  ["``` ls\n\n\nafter", ["code ls", "after"]],
])("fences are typed as in Markdown: %j", async (typed, lines) => {
  const { bob } = await bobComposes();
  await bob.type(typed);
  await expect.poll(() => linesOn(bob)).toEqual(lines);
});

test("a typed address is linked whole, without the sentence's punctuation", async () => {
  const { bob, stored } = await bobComposes();
  const [wiki, stars] = ["https://example.org/a_(b)", "https://example.org/*a*/~~b~~/c"];
  await bob.type(`${wiki} (${wiki}). "${stars}" [w](${wiki})`);
  await expect
    .poll(stored)
    .toBe(
      `{link=${wiki}:${wiki}} ({link=${wiki}:${wiki}}). "{link=${stars}:${stars}}" {link=${wiki}:w}`,
    );
});

test("a link that shows its address follows edits of it, and a named link does not", async () => {
  const { bob, stored } = await bobComposes();
  await bob.type("https://example.org/staging/x [docs](example.org/d)");
  await bob.point(0, "staging", "select");
  await bob.type("live");
  await bob.point(0, "do");
  await bob.type("-");
  const live = "https://example.org/live/x";
  await expect.poll(stored).toBe(`{link=${live}:${live}} {link=https://example.org/d:do-cs}`);
});

test("a link takes in what continues its address, and not the sentence", async () => {
  const { bob, stored } = await bobComposes();
  await bob.type("https://example.org/412 x");
  await bob.press("Backspace", "Backspace", "Backspace");
  await bob.type("3.html. https://example.org/a x");
  await bob.press("Backspace", "Backspace", "Backspace");
  await bob.type("aを");
  const [first, second] = ["https://example.org/413.html", "https://example.org/a"];
  await expect.poll(stored).toBe(`{link=${first}:${first}}. {link=${second}:${second}}を`);
});

const ISSUE = "https://example.org/412";

test.each(["- it fails", ":-)", "...and more", "--see"])(
  "%j after a pasted address stays outside its link, also after a correction",
  async (words) => {
    const { bob, stored } = await bobComposes();
    await bob.paste({ "text/plain": ISSUE });
    await bob.press("Backspace");
    await bob.type(`2-b${words} `);
    await bob.paste({ "text/plain": ISSUE });
    await bob.type(words);
    await expect
      .poll(stored)
      .toBe(`{link=${ISSUE}-b:${ISSUE}-b}${words} {link=${ISSUE}:${ISSUE}}${words}`);
  },
);

test("a link takes in a word only while its end is being corrected", async () => {
  const { bob, stored } = await bobComposes();
  await bob.paste({ "text/plain": ISSUE });
  await bob.press("Shift+ArrowLeft", "Shift+ArrowLeft");
  await bob.type("12 ");
  await bob.paste({ "text/plain": ISSUE });
  await bob.type("is");
  await expect.poll(stored).toBe(`{link=${ISSUE}:${ISSUE}} {link=${ISSUE}:${ISSUE}}is`);
});

test.each([
  ["~~", `link=${ISSUE} strike`],
  ["_", `italic link=${ISSUE}`],
])("%s around a pasted address styles nothing after it", async (mark, style) => {
  const { bob, stored } = await bobComposes();
  await bob.type(`See ${mark}`);
  await bob.paste({ "text/plain": ISSUE });
  await bob.type(`${mark} now`);
  await expect.poll(stored).toBe(`See {${style}:${ISSUE}} now`);
});

test("the correction of an address goes on after an undo", async () => {
  const { bob, stored } = await bobComposes();
  await bob.paste({ "text/plain": `${ISSUE}2` });
  await bob.press("Backspace", "3", "Control+z");
  await bob.type("4 now");
  await expect.poll(stored).toContain(" now");
  expect(stored()).toMatch(/^\{link=(.*4):\1\} now$/);
});

test.each([
  ["_(a)", 2, "b)", "_(b)"],
  ["/@1,2", 3, "3,4", "/@3,4"],
  ["?a[0]=1", 4, "1]=2", "?a[1]=2"],
  ["/ab", 1, "-", "/a-"],
  ["/a-", 2, "bcd-", "/bcd-"],
  ["/ab", 1, "cd_", "/acd_"],
  ["/ab", 1, "cd~", "/acd~"],
])("%j at an address's end, less %i and then %j, leads to %j", async (end, cut, typed, result) => {
  const { bob, stored } = await bobComposes();
  await bob.type("(");
  await bob.paste({ "text/plain": ISSUE + end });
  await bob.press(...Array<string>(cut).fill("Backspace"));
  await bob.type(`${typed}), now`);
  await expect.poll(stored).toBe(`({link=${ISSUE}${result}:${ISSUE}${result}}), now`);
});

test("a mark that closes a Markdown rule stays outside a corrected address", async () => {
  const { bob, stored } = await bobComposes();
  await bob.type("See ~~");
  await bob.paste({ "text/plain": ISSUE });
  await bob.press("Backspace");
  await bob.type("2~~ now");
  await expect.poll(stored).toBe(`See {link=${ISSUE} strike:${ISSUE}} now`);
});

test("Ctrl+End reaches the end of a very long paragraph", async () => {
  const { bob, message } = await neighbours(`Start ${"word ".repeat(6000)}end`);
  await bob.point(0, "Start");
  await bob.press("Control+End", "!");
  await expect.poll(() => message.text.slice(-4)).toBe("end!");
});

test("others' text is drawn because a composition has ended, not by chance later", async () => {
  const conversation = await startConversation([BOB], (edits) => edits.post("City: "));
  const bob = await Person.arrive(BOB, conversation.id, { cuttable: true });
  const inputMethod = await bob.context.newCDPSession(bob.page);
  await bob.point(0, "City: ");
  await inputMethod.send("Input.imeSetComposition", {
    text: "한",
    selectionStart: 1,
    selectionEnd: 1,
  });
  await expect.poll(() => conversation.document?.messages[0]?.text).toBe("City: 한");
  conversation.edit((edits) => {
    const message = edits.document.messages[0] ?? expect.unreachable();
    edits.insert(message, undefined, [{ text: "Big ", attributes: new Map() }]);
    edits.post("Next");
  });
  await bob.sees("City: 한", "Next");
  // From here on, nothing that the server or a peer's expiry does can cause a redraw.
  bob.linked = false;
  await bob.page.evaluate(() => void (window.requestAnimationFrame = () => 0));
  await inputMethod.send("Input.insertText", { text: "한" });
  await bob.sees("Big City: 한", "Next");
});

test("right-to-left items and quotes have their marks on the right", async () => {
  const { id } = await startConversation([BOB], (edits) => {
    const lines: Record<string, string>[] = [
      { line: "check" },
      { line: "bullet", indent: "1" },
      { line: "number" },
      { line: "quote" },
    ];
    const spans = lines.flatMap((line) => [
      { text: "\n", attributes: attributesOf(line) },
      { text: "שלום עולם", attributes: attributesOf({}) },
    ]);
    edits.insert(edits.post(""), undefined, spans);
  });
  const bob = await Person.arrive(BOB, id);
  const lines = bob.editor(0).locator(".line");
  const insets = await lines.evaluateAll((all) =>
    all
      .map((line) => getComputedStyle(line))
      .map((it) => [it.paddingLeft, it.marginLeft, it.paddingRight !== "0px"]),
  );
  expect(insets).toEqual(Array(4).fill(["0px", "0px", true]));
  const { width } = (await lines.first().boundingBox()) ?? expect.unreachable();
  await lines.first().click({ position: { x: width - 8, y: 10 } });
  await expect.poll(async () => (await linesOn(bob))[0]).toBe("check+ שלום עולם");
  await bob.inspect("right-to-left");
});

test("a style that is given to several lines leaves those that have it as they are", async () => {
  const line = (text: string, attributes: Record<string, string>) => [
    { text: "\n", attributes: attributesOf(attributes) },
    { text, attributes: attributesOf({}) },
  ];
  const alice = await startConversation([BOB], (edits) => {
    edits.insert(edits.post(""), undefined, [
      ...line("Milk", { line: "check", checked: "1" }),
      ...line("Eggs", { line: "check" }),
      ...line("Tea", {}),
    ]);
    edits.insert(edits.post(""), undefined, [
      ...line("Five", { line: "number", start: "5" }),
      ...line("Six", {}),
    ]);
  });
  const bob = await Person.arrive(BOB, alice.id);
  await bob.point(0, "Tea");
  await bob.press("Control+a");
  await bob.page.getByRole("button", { name: "Checklist" }).click();
  await expect.poll(() => linesOn(bob)).toEqual(["check+ Milk", "check Eggs", "check Tea"]);
  await bob.press("Control+Alt+Enter");
  await expect.poll(() => linesOn(bob)).toEqual(["check+ Milk", "check+ Eggs", "check+ Tea"]);
  await bob.point(1, "Six");
  await bob.press("Control+a", "Control+Shift+7");
  await expect.poll(() => linesOn(bob, 1)).toEqual(["number@5 Five", "number Six"]);
});
