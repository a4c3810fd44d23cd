// Known issues. Each test fails at its last line, and passes only while it does.
import { expect, test } from "vitest";
import { ALICE, BOB, erase, freeze, homeOf } from "../support/federation";
import { neighbours } from "../support/neighbours";
import { occupyStorage } from "../support/situations";

test.fails("a second tab shows what is held of the first tab's typing", async () => {
  const { alice, bob } = await neighbours("Text");
  freeze(homeOf(ALICE).pids);
  await bob.point(0, "Text");
  await bob.type(" held");
  await bob.hasStatus("Held by your server");
  bob.page = await bob.newTab(alice.id);
  await bob.editor(0).waitFor();
  await expect.poll(() => bob.texts(), { timeout: 3000 }).toEqual(["Text held"]);
});

test.fails("an emptied message stays under a cursor that its page has yet to hear of", async () => {
  const { alice, bob } = await neighbours("Text");
  await bob.composer.click();
  await bob.press("x", "Backspace");
  await expect.poll(() => alice.document?.messages[1]?.text).toBe("");
  const message = alice.document?.messages[1] ?? expect.unreachable();
  await bob.page.goto("/#/");
  await bob.composer.waitFor({ state: "detached" });
  alice.moveCursor({ message, anchor: undefined, head: undefined });
  await bob.page.goto(`/#/${alice.id}`);
  await bob.point(0, "Text");
  await bob.type("!");
  await expect.poll(() => alice.document?.messages[0]?.text).toBe("Text!");
  expect(message.deleted).toBe(false);
});

test.fails("an emptied message goes when its page closes while the disk is busy", async () => {
  const { alice, bob } = await neighbours("Text");
  await bob.composer.click();
  await bob.press("x");
  await expect.poll(() => alice.document?.messages[1]?.text).toBe("x");
  await bob.hasStatus("Saved");
  const message = alice.document?.messages[1] ?? expect.unreachable();
  const other = await bob.context.newPage();
  await other.goto("/favicon.svg");
  const freeDisk = await occupyStorage(other, BOB);
  const release = bob.holdIncoming();
  await bob.press("Backspace");
  await expect.poll(() => message.text).toBe("");
  await bob.page.goto("/favicon.svg");
  await expect
    .poll(() => other.evaluate(() => navigator.locks.query()))
    .toMatchObject({ held: [] });
  await other.waitForTimeout(1000);
  await freeDisk();
  release();
  await other.goto(`/#/${alice.id}`);
  await expect.poll(() => message.gone, { timeout: 5000 }).toBe(true);
});

test.fails(
  "an undo that is made offline brings back no words that were erased meanwhile",
  async () => {
    const { alice, bob, message, becomes } = await neighbours("Use hunter2");
    await bob.point(0, "hunter2", "select");
    await bob.press("Backspace");
    await becomes("Use ");
    await bob.hasStatus("Saved");
    bob.linked = false;
    await erase(alice, message.id);
    await bob.press("Control+z");
    await bob.composer.click();
    await bob.type("Done");
    bob.linked = true;
    await expect.poll(() => alice.document?.messages[1]?.text).toBe("Done");
    expect(message.text).toBe("");
  },
);
