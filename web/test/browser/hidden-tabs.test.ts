// A tab that stays hidden gets no updates, so its document is no guide to what it may do unasked.
import { expect, test } from "vitest";
import { typeAt } from "../support/documents";
import { erase, saved } from "../support/federation";
import { attachNamed, holdUploads, keptFiles, named } from "../support/files";
import { doze } from "../support/hiding";
import { neighbours } from "../support/neighbours";

test("a hidden tab that is closed leaves its empty message, which someone has filled", async () => {
  const { alice, bob } = await neighbours("Text");
  await bob.composer.click();
  await bob.press("x");
  await expect.poll(() => named(alice)).toEqual(["Text", "x"]);
  await bob.press("Backspace");
  await expect.poll(() => named(alice)).toEqual(["Text", ""]);
  await doze(bob, alice);
  const message = alice.document?.messages[1] ?? expect.unreachable();
  alice.edit((edits) => typeAt(0, "Mine")(edits, message));
  await saved(alice);
  await bob.page.goto("/favicon.svg");
  await bob.page.goto(`/#/${alice.id}`);
  await bob.point(0, "Text");
  await bob.type("!");
  await expect.poll(() => named(alice)).toEqual(["Text!", "Mine"]);
  await bob.hasStatus("Saved");
  expect(message.deleted).toBe(false);
});

test("a hidden tab asks before it adds a file whose message has been erased", async () => {
  const { alice, bob, message } = await neighbours("Payroll");
  const release = await holdUploads(bob);
  await bob.point(0, "Payroll");
  await attachNamed(bob, "a");
  await doze(bob, alice);
  await erase(alice, message.id);
  release("a");
  await bob.reads("Its message has been deleted");
  expect(named(alice)).toEqual([""]);
});

test("a hidden tab puts a closed tab's file among the words that it has missed", async () => {
  const { alice, bob } = await neighbours("Hello.");
  await doze(bob, alice);
  bob.page = await bob.newTab(alice.id);
  await holdUploads(bob);
  await bob.point(0, "Hello.");
  await bob.type(" The log: ");
  await attachNamed(bob, "a");
  await bob.type(" since noon");
  await expect.poll(() => named(alice)).toEqual(["Hello. The log:  since noon"]);
  await expect.poll(() => keptFiles(bob)).toBe(1);
  await bob.page.close();
  await expect.poll(() => named(alice)).toEqual(["Hello. The log: [a] since noon"]);
});
