// Known issues. Each test fails at its last line, and passes only while it does.
import { expect, test } from "vitest";
import { neighbours } from "../support/neighbours";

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
