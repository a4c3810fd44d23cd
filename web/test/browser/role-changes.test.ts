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

/** Bob has made Carol a reader, and the host has yet to hear of it. */
async function waitingChange() {
  const { alice, bob } = await neighbours("Text");
  alice.edit((edits) => edits.setParticipant(CAROL, "editor"));
  await bob.button("People: 3").click();
  bob.linked = false;
  await bob.page.getByLabel(`Role of ${CAROL}`).selectOption("reader");
  await bob.press("Escape");
  return { alice, bob };
}

test("a role change goes on after its conversation is left", async () => {
  const { alice, bob } = await waitingChange();
  await bob.page.evaluate(() => (location.hash = "#/"));
  await bob.button("People: 3").waitFor({ state: "detached" });
  bob.linked = true;
  await expect.poll(() => alice.document?.participants.get(CAROL)).toBe("reader");
});

test("a page with a waiting role change asks before it is closed", async () => {
  const { bob } = await waitingChange();
  const asks = () =>
    bob.page.evaluate(() => !dispatchEvent(new Event("beforeunload", { cancelable: true })));
  await bob.hasStatus("On this device");
  expect(await asks()).toBe(true);
  bob.linked = true;
  await expect.poll(asks).toBe(false);
});
