// Nothing that a page has derived from a text outlasts that text's erasure.
import { expect, test } from "vitest";
import type { Conversation } from "../../src/client";
import { BOB, erase, join, saved } from "../support/federation";
import { named } from "../support/files";
import { doze, setHidden } from "../support/hiding";
import { neighbours } from "../support/neighbours";
import type { Person } from "../support/person";

/** More than a server sends one by one to a page that resumes. */
const LEAP_VERSIONS = 300;

/** Bob has taken the password out of Alice's message, and could undo that. */
async function bobDeletesPassword() {
  const all = await neighbours("Use hunter2");
  await all.bob.point(0, "hunter2", "select");
  await all.bob.press("Backspace");
  await all.becomes("Use ");
  return all;
}

/** What Bob types after the key shows that all that it did has arrived. */
async function bobUndoes(bob: Person, alice: Conversation): Promise<string | undefined> {
  await bob.press("Control+z");
  await bob.composer.click();
  await bob.type("Done");
  await expect.poll(() => named(alice).at(-1)).toBe("Done");
  return named(alice)[0];
}

test("undo does not bring back erased text", async () => {
  const { alice, bob, message } = await bobDeletesPassword();
  await erase(alice, message.id);
  await bob.sees("");
  expect(await bobUndoes(bob, alice)).toBe("");
});

test.each([
  ["nothing", "Use hunter2"],
  ["that message", ""],
])("undo after a leap in which %s was erased", async (what, expected) => {
  const { alice, bob, message } = await bobDeletesPassword();
  // With nothing left to delete, the erasure leaves no trace in the content.
  if (what !== "nothing") alice.edit((edits) => edits.deleteMessage(message));
  await bob.sees(what === "nothing" ? "Use " : "");
  await doze(bob, alice);
  if (what !== "nothing") await erase(alice, message.id);
  for (let i = 0; i < LEAP_VERSIONS; i++) {
    const next = alice.version + 1;
    alice.edit((edits) => edits.setAttribute("title", String(i)));
    await expect.poll(() => alice.version, { interval: 1 }).toBeGreaterThanOrEqual(next);
  }
  alice.edit((edits) => edits.setAttribute("title", "Leapt"));
  await saved(alice);
  const atHome = await join(BOB, alice.id);
  await expect.poll(() => atHome.document?.attributes.get("title")).toBe("Leapt");
  await setHidden(bob, false);
  await expect.poll(() => bob.page.title()).toContain("Leapt");
  expect(await bobUndoes(bob, alice)).toBe(expected);
});
