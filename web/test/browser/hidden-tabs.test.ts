// A tab that stays hidden gets no updates, so its document is no guide to what it may do unasked.
import { expect, onTestFinished, test } from "vitest";
import { typeAt } from "../support/documents";
import { BOB, erase, join, saved } from "../support/federation";
import { attachNamed, holdUploads, keptFiles, named } from "../support/files";
import { doze, setHidden } from "../support/hiding";
import { neighbours } from "../support/neighbours";

const GROUP = "_open@beta.test";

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

test("a tab that was hidden during a removal and a return shows the conversation", async () => {
  const { alice, bob } = await neighbours("Hello");
  await doze(bob, alice);
  const entry = bob.page.locator(`nav a[href="#/${alice.id}"]`);
  alice.edit((edits) => edits.removeParticipant(BOB));
  await entry.waitFor({ state: "detached" });
  const mistake = alice.edit((edits) => edits.post("Oops"));
  await saved(alice);
  alice.edit((edits) => edits.deleteMessage(mistake));
  await saved(alice);
  alice.edit((edits) => edits.setParticipant(BOB, "editor"));
  await entry.waitFor();
  bob.hearsNews = false;
  await setHidden(bob, false);
  alice.edit((edits) => edits.post("Welcome back"));
  await bob.sees("Hello", "Welcome back");
});

test("typing goes on in its place when a group has replaced its person meanwhile", async () => {
  const { alice, bob, message } = await neighbours("Notes; end");
  alice.edit((edits) => edits.delete(message, message.items.slice(5, 6)));
  await bob.sees("Notes end");
  await bob.point(0, "Notes");
  await doze(bob, alice);
  alice.edit((edits) => edits.setAttribute("rules-wanted", "2"));
  await expect.poll(() => alice.document?.level).toBe(2);
  const home = await join(BOB, alice.id);
  home.edit((edits) => edits.setParticipant(GROUP, "editor"));
  // Later tests' accounts must not find it.
  onTestFinished(() => {
    alice.edit((edits) => edits.removeParticipant(GROUP));
    return saved(alice);
  });
  await saved(home);
  await expect.poll(() => alice.document?.lists(GROUP)).toBe(true);
  alice.edit((edits) => edits.removeParticipant(BOB));
  await expect.poll(() => home.document?.lists(BOB)).toBe(false);
  bob.hearsNews = false;
  await setHidden(bob, false);
  await bob.page.keyboard.type(" for the", { delay: 30 });
  await bob.button("People: 2").waitFor();
  await bob.type(" day");
  await expect.poll(() => named(alice)).toEqual(["Notes for the day end"]);
});
