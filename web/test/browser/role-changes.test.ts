import { expect, test } from "vitest";
import { CAROL, saved } from "../support/federation";
import { neighbours } from "../support/neighbours";

test("changing a role on an old list does not bring back someone who has been removed", async () => {
  const { alice, bob } = await neighbours("Text");
  alice.edit((edits) => edits.setParticipant(CAROL, "editor"));
  await bob.button("People: 3").click();
  bob.linked = false;
  alice.edit((edits) => edits.removeParticipant(CAROL));
  await saved(alice);
  const { version } = alice;
  await bob.page.getByLabel(`Role of ${CAROL}`).selectOption("reader");
  bob.linked = true;
  await expect.poll(() => alice.version).toBeGreaterThan(version);
  expect(alice.document?.participants.has(CAROL)).toBe(false);
  await bob.reads("they have been removed");
  await bob.hasStatus("Saved");
  expect(alice.document?.participants.has(CAROL)).toBe(false);
});
