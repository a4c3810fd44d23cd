// What Ctrl+Z reaches beyond the message that has the caret, and whose the words are that it brings back.
import { expect, test } from "vitest";
import { attributesOf, NO_ATTRIBUTES } from "../../src/client";
import { typeAt } from "../support/documents";
import { ALICE, BOB, startConversation } from "../support/federation";
import { linesOn } from "../support/markup";
import { neighbours } from "../support/neighbours";
import { Person } from "../support/person";
import { occupyStorage } from "../support/situations";

/** Alice has written a message with a box for each task. */
async function checklists(...tasks: string[]) {
  const alice = await startConversation([BOB], (edits) => {
    for (const text of tasks)
      edits.insert(edits.post(""), undefined, [
        { text: "\n", attributes: attributesOf({ line: "check" }) },
        { text, attributes: NO_ATTRIBUTES },
      ]);
  });
  const bob = await Person.arrive(BOB, alice.id);
  const tick = async (index: number) => {
    const item = await bob.editor(index).locator("li").boundingBox();
    const { x, y, height } = item ?? expect.unreachable();
    await bob.page.mouse.click(x - 12, y + height / 2);
  };
  const stored = () =>
    alice.document?.messages.map(
      ({ text, items }) => (items.slice()[0]?.attributes.has("checked") ? "+" : "") + text.trim(),
    );
  const becomes = (...texts: string[]) => expect.poll(stored).toEqual(texts);
  return { bob, tick, becomes };
}

test("undo takes back ticks in other messages before one's typing, and the caret stays", async () => {
  const { bob, tick, becomes } = await checklists("Milk", "Eggs");
  await bob.composer.click();
  await bob.paste({ "text/plain": "Bought" });
  await tick(0);
  await bob.reads("Edited by");
  await tick(1);
  await becomes("+Milk", "+Eggs", "Bought");
  await bob.press("Control+z");
  await becomes("+Milk", "Eggs", "Bought");
  await bob.press("Control+z");
  await becomes("Milk", "Eggs", "Bought");
  await bob.press("Control+z");
  await becomes("Milk", "Eggs", "");
  await bob.press("Control+Shift+z");
  await becomes("Milk", "Eggs", "Bought");
  await bob.press("Control+Shift+z");
  await becomes("+Milk", "Eggs", "Bought");
  await bob.press("!");
  await becomes("+Milk", "Eggs", "Bought!");
  await bob.press("Control+z");
  await becomes("+Milk", "Eggs", "Bought");
});

test("undo takes back a tick while no message has the caret", async () => {
  const { bob, tick, becomes } = await checklists("Milk");
  await tick(0);
  await becomes("+Milk");
  await bob.press("Control+z");
  await becomes("Milk");
  await bob.press("Control+y");
  await becomes("+Milk");
  expect(await linesOn(bob)).toEqual(["check+ Milk"]);
});

test("undo outside a message leaves its words, and what was ticked before a deletion", async () => {
  const { bob, tick, becomes } = await checklists("Milk", "Eggs");
  await bob.composer.click();
  await bob.type("Bought");
  await tick(0);
  // That line moves the next message out from under the pointer.
  await bob.reads("Edited by");
  await bob.choose(1, "Delete");
  await bob.button("Delete").click();
  await bob.sees("Milk", "Bought");
  await bob.press("Control+z", "Enter", "!");
  await becomes("+Milk", "", "Bought", "!");
});

/** Bob has written a message after Alice's, and is still in it. */
async function newMessage() {
  const { alice, bob } = await neighbours("Text");
  await bob.composer.click();
  await bob.paste({ "text/plain": "Draft" });
  await expect.poll(() => alice.document?.messages[1]?.text).toBe("Draft");
  return { alice, bob, draft: alice.document?.messages[1] ?? expect.unreachable() };
}

test("undo brings back a new message that was emptied and left", async () => {
  const { bob, draft } = await newMessage();
  await bob.press("Control+a", "Backspace");
  await bob.page.locator(".scroller").click({ position: { x: 2, y: 2 } });
  await expect.poll(() => draft.text).toBe("");
  await bob.press("Control+z");
  await expect.poll(() => draft.text).toBe("Draft");
  await bob.press("!");
  await expect.poll(() => draft.text).toBe("Draft!");
  expect(draft.deleted).toBe(false);
});

test.each(["has the caret", "has written"])(
  "an emptied message stays after its author has gone, if someone else %s there",
  async (how) => {
    const { alice, bob, draft } = await newMessage();
    if (how === "has written") {
      alice.edit((edits) => typeAt(5, "!")(edits, draft));
      await bob.sees("Text", "Draft!");
      const [message] = alice.document?.messages ?? [];
      alice.moveCursor(message && { message, anchor: undefined, head: undefined });
      await bob.message(0).locator(".remote-caret").waitFor({ state: "attached" });
    } else {
      alice.moveCursor({ message: draft, anchor: undefined, head: undefined });
      await bob.page.locator(".remote-caret").waitFor({ state: "attached" });
    }
    await bob.press("Control+a", "Backspace");
    await bob.composer.click();
    await bob.press("x", "Backspace");
    await bob.page.goto("/#/");
    await expect.poll(() => alice.document?.messages[2]?.gone).toBe(true);
    expect(draft.deleted).toBe(false);
  },
);

test("a page that is offline deletes only the empty messages that nobody else has had", async () => {
  const { alice, bob, draft } = await newMessage();
  await bob.press("Control+a", "Backspace");
  await expect.poll(() => draft.text).toBe("");
  await bob.hasStatus("Saved");
  bob.linked = false;
  alice.edit((edits) => typeAt(0, "Mine")(edits, draft));
  await bob.composer.click();
  await bob.press("x", "Backspace");
  await bob.page.locator(".account .avatar.here").waitFor({ state: "detached" });
  await bob.page.goto("/#/");
  await bob.composer.waitFor({ state: "detached" });
  bob.linked = true;
  await expect.poll(() => alice.document?.messages[2]?.gone).toBe(true);
  expect(draft).toMatchObject({ text: "Mine", deleted: false });
});

test.each(["has", "has not"])(
  "a message that is left empty goes when its page closes, if that %s heard from the disk",
  async (heard) => {
    const { alice, bob, draft } = await newMessage();
    await bob.hasStatus("Saved");
    if (heard === "has not")
      await bob.page.evaluate(() => {
        IDBTransaction.prototype.addEventListener = () => undefined;
      });
    // No time runs out. A page that gives up its silent socket deletes nothing that others have had.
    await bob.page.evaluate(() => {
      window.setTimeout = new Proxy(setTimeout, {
        apply: (set, _this, [run, ms = 0]: [() => void, number?]) => (ms > 0 ? 0 : set(run)),
      });
    });
    // So only the disk can take the deletion, which follows an edit that is not known to be saved.
    const release = bob.holdIncoming();
    await bob.press("Control+a", "Backspace");
    await expect.poll(() => draft.text).toBe("");
    const freeDisk = await occupyStorage(bob.page, BOB);
    await freeDisk();
    await bob.page.goto("/favicon.svg");
    release();
    await bob.page.goto(`/#/${alice.id}`);
    await expect.poll(() => draft.gone).toBe(true);
  },
);

test("playback names the writer of words that someone's undo brought back", async () => {
  const { bob, message } = await neighbours("Do not pay");
  await bob.point(0, "not ", "select");
  await bob.press("Backspace", "Control+z", "Control+y", "Control+z");
  await expect.poll(() => message.items.size).toBe("Do not not not pay".length);
  expect(message.text).toBe("Do not pay");
  await bob.button("Play back the history").click();
  await bob.page.getByRole("slider").press("End");
  const spans = () =>
    bob.page
      .locator(".authored")
      .evaluateAll((all) => all.map((it) => [it.textContent, it.getAttribute("title")]));
  await expect.poll(spans).toEqual([
    ["Do ", ALICE],
    ["not ", `${ALICE}, brought back by ${BOB}`],
    ["pay", ALICE],
  ]);
  const colours = await bob.page
    .locator(".authored")
    .evaluateAll((all) => all.map((it) => it.getAttribute("style")));
  expect(new Set(colours).size).toBe(1);
  await bob.reads("brought back text");
});
