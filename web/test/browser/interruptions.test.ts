// A refusal replaces the document under whatever the person is doing.
import { expect, test } from "vitest";
import { attributesOf } from "../../src/client";
import { BOB, saved, startConversation } from "../support/federation";
import { pastePicture, seesPicture } from "../support/files";
import { markup } from "../support/markup";
import { Person } from "../support/person";
import { doomEdits } from "../support/refusals";

async function bobOpens(...texts: string[]) {
  const alice = await startConversation([BOB], (edits) => texts.map((text) => edits.post(text)));
  const bob = await Person.arrive(BOB, alice.id, { cuttable: true });
  const doom = () => doomEdits(alice, bob);
  const refuse = async () => {
    const editor = await bob.editor(0).elementHandle();
    bob.linked = true;
    await expect.poll(() => editor.evaluate((it) => it.isConnected)).toBe(false);
  };
  const becomes = (text: string, index = 0) => expect.poll(() => markup(alice, index)).toBe(text);
  const message = (index: number) => alice.document?.messages[index] ?? expect.unreachable();
  return { alice, bob, doom, refuse, becomes, message };
}

test("typing goes on in a message that someone has deleted meanwhile", async () => {
  const { alice, bob, doom, refuse, becomes, message } = await bobOpens("Draft:");
  await doom();
  await bob.point(0, "Draft:");
  await bob.type(" one");
  alice.edit((edits) => edits.deleteMessage(message(0)));
  await saved(alice);
  await refuse();
  await bob.type("two");
  await becomes("two");
});

test.each([
  ["an empty reply", "Control+Shift+Enter", "", false],
  ["a refused reply", "Control+Shift+Enter", "Hm", false],
  ["an empty inline reply", "Control+Alt+m", "", true],
  ["a refused inline reply", "Control+Alt+m", "Hm", true],
])("%s stays in its thread", async (_reply, key, typed, isInline) => {
  const { bob, doom, refuse, becomes, message } = await bobOpens("Lunch at noon?", "Sign it?");
  await doom();
  await bob.point(0, "Lunch");
  await bob.press(key);
  await bob.type(typed);
  await refuse();
  await bob.type("Yes");
  await becomes("Yes", 2);
  expect(message(2).parent).toBe(message(0).id);
  await becomes(`Lunch${isInline ? `{reply=${message(2).id}:\ufffc}` : ""} at noon?`);
});

test("a deletion that is confirmed afterwards is made", async () => {
  const { bob, doom, refuse, message } = await bobOpens("The door code");
  await doom();
  await bob.choose(0, "Delete");
  await refuse();
  await bob.button("Delete").click();
  await expect.poll(() => message(0).gone).toBe(true);
});

test.each(["saved", "refused"])("a link that is applied afterwards to %s words", async (state) => {
  const { bob, doom, refuse, becomes } = await bobOpens("The door code");
  await doom();
  await bob.point(0, "The");
  await bob.type(" back");
  await bob.point(0, state === "saved" ? "door" : "back", "select");
  await bob.press("Control+k");
  await bob.page.getByLabel("Address", { exact: true }).fill("https://example.org/");
  await refuse();
  await bob.button("Apply").click();
  if (state === "saved") await becomes("The {link=https://example.org/:door} code");
  else await bob.reads("That text can no longer be edited");
});

test("typing goes on after a link dialog that is cancelled afterwards", async () => {
  const { bob, doom, refuse, becomes } = await bobOpens("Pay rent");
  await doom();
  await bob.point(0, "Pay");
  await bob.press("Control+k");
  await bob.page.getByLabel("Address", { exact: true }).waitFor();
  await refuse();
  await bob.press("Escape");
  await bob.type(" the");
  await becomes("Pay the rent");
});

test("undo still takes back the edits that were saved", async () => {
  const { bob, doom, refuse, becomes } = await bobOpens("One two");
  await bob.point(0, "two", "select");
  await bob.paste({ "text/plain": "three" });
  await becomes("One three");
  await bob.hasStatus("Saved");
  await doom();
  await bob.point(0, "One", "select");
  await bob.type("Six");
  await refuse();
  await bob.sees("One three");
  await bob.press("Control+z");
  await becomes("One two");
});

// A known issue: it fails at its last line, and passes only while it does.
test("an undo that was refused can be repeated", async () => {
  const { bob, doom, refuse, becomes } = await bobOpens("Pay rent");
  await bob.point(0, "Pay", "select");
  await bob.paste({ "text/plain": "Send" });
  await becomes("Send rent");
  await bob.point(0, "rent");
  await bob.paste({ "text/plain": " now" });
  await becomes("Send rent now");
  await bob.hasStatus("Saved");
  await doom();
  await bob.point(0, "now");
  await bob.press("Control+z");
  await bob.sees("Send rent");
  await refuse();
  await bob.sees("Send rent now");
  await bob.press("Control+z");
  await becomes("Send rent");
});

test("undo leaves someone else's style alone, though one's own like it was refused", async () => {
  const { alice, bob, doom, refuse, becomes, message } = await bobOpens("Pay rent");
  await bob.point(0, "rent");
  await bob.paste({ "text/plain": "!" });
  await becomes("Pay rent!");
  await bob.hasStatus("Saved");
  await doom();
  await bob.point(0, "Pay", "select");
  await bob.press("Control+b");
  await refuse();
  const bold = attributesOf({ bold: "1" });
  alice.edit((edits) => edits.format(message(0), message(0).items.slice(0, 3), bold));
  await bob.editor(0).locator("strong").waitFor();
  await bob.press("Control+z");
  await expect.poll(() => message(0).text).toBe("Pay rent");
  expect(message(0).runs[0]?.attributes).toEqual(bold);
});

test("typing goes on after the word whose replacement was refused", async () => {
  const { bob, doom, refuse, becomes } = await bobOpens("one two three");
  await doom();
  await bob.point(0, "two", "select");
  await bob.type("se");
  await refuse();
  await bob.type("ven");
  await becomes("one twoven three");
});

test("an arrow key to the start counts just after a message gets the focus", async () => {
  const { bob, becomes } = await bobOpens("91000");
  await bob.point(0, "9");
  // With the page's clock stopped, it is always just after.
  await bob.page.clock.setFixedTime(Date.now());
  await bob.editor(0).evaluate((editor) => editor.dispatchEvent(new FocusEvent("focus")));
  await bob.press("ArrowLeft");
  await bob.page.evaluate(() => document.dispatchEvent(new Event("selectionchange")));
  await bob.press("Delete");
  await becomes("1000");
});

test("typing goes on after a picture's dialog", async () => {
  const { alice, bob, doom, refuse, message } = await bobOpens("See");
  await bob.point(0, "See");
  await pastePicture(bob);
  await seesPicture(bob);
  await expect.poll(() => message(0).text).toBe("See\ufffc");
  await bob.hasStatus("Saved");
  await doom();
  await bob.point(0, "See");
  await bob.page.getByLabel("Picture: image.png").press("Enter");
  await bob.page.locator(".whole-picture").waitFor();
  await refuse();
  await bob.press("Escape", "!");
  await expect.poll(() => alice.document?.messages[0]?.text).toBe("See!\ufffc");
});
