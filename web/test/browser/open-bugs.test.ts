// Known issues. Each test fails at its last line, and passes only while it does.
import { expect, test } from "vitest";
import { ALICE, freeze, homeOf } from "../support/federation";
import { neighbours } from "../support/neighbours";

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

test("Enter at a line's start leaves another's keys in the line above", async () => {
  const { bob, message, aliceTypes } = await neighbours("Pay 15\nNext");
  await bob.point(0, "Next");
  await bob.press("Home");
  bob.linked = false;
  await aliceTypes(6, "00");
  await bob.press("Enter");
  bob.linked = true;
  await expect.poll(() => message.text.split("\n").length).toBe(3);
  expect(message.text).toBe("Pay 1500\n\nNext");
});
