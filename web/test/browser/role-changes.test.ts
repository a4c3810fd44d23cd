import { expect, test } from "vitest";
import { ALICE, CAROL, freeze, homeOf, saved } from "../support/federation";
import { neighbours } from "../support/neighbours";

test("changing a role on an old list does not bring back someone who has been removed", async () => {
  const { alice, bob } = await neighbours("Text");
  alice.edit((edits) => edits.setParticipant(CAROL, "editor"));
  await bob.button("People: 3").click();
  bob.linked = false;
  alice.edit((edits) => edits.removeParticipant(CAROL));
  await saved(alice);
  await bob.page.getByLabel(`Role of ${CAROL}`).selectOption("reader");
  await bob.press("Escape");
  await bob.point(0, "Text");
  await bob.type("!");
  bob.linked = true;
  await expect.poll(() => alice.document?.messages[0]?.text).toBe("Text!");
  expect(alice.document?.participants.has(CAROL)).toBe(false);
  await bob.reads("they have been removed");
  await bob.reads(`Making ${CAROL} a reader`);
  await bob.hasStatus("Not all saved");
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

test("a role change that is on this device outlasts a reload", async () => {
  const { alice, bob } = await waitingChange();
  await bob.hasStatus("On this device");
  await bob.page.reload();
  bob.linked = true;
  await expect.poll(() => alice.document?.participants.get(CAROL)).toBe("reader");
  await bob.hasStatus("Saved");
});

test("a role change waits for an earlier one that another tab has not sent", async () => {
  const { alice, bob } = await neighbours("Text");
  alice.edit((edits) => edits.setParticipant(CAROL, "editor"));
  await bob.button("People: 3").click();
  const [first, second] = [bob.page, await bob.context.newPage()];
  await second.routeWebSocket(/./, (socket) => void socket.connectToServer());
  await second.goto(`/#/${alice.id}`);
  await second.getByRole("button", { name: "People: 3" }).click();
  await saved(alice);
  const before = alice.version;
  bob.linked = false;
  await first.getByLabel(`Role of ${CAROL}`).selectOption("reader");
  await bob.hasStatus("On this device");
  bob.page = second;
  await bob.button(`Remove ${CAROL}`).click();
  await first.close();
  await expect.poll(() => alice.version).toBe(before + 2);
  await bob.hasStatus("Saved");
  expect(alice.document?.participants.has(CAROL)).toBe(false);
});

test("with the host away, a removal behind a role change is held too", async () => {
  const { alice, bob } = await neighbours("Text");
  alice.edit((edits) => edits.setParticipant(CAROL, "editor"));
  await saved(alice);
  await bob.button("People: 3").click();
  const wake = freeze(homeOf(ALICE).pids);
  await bob.page.getByLabel(`Role of ${CAROL}`).selectOption("reader");
  await bob.reads("your server holds it");
  await bob.button(`Remove ${CAROL}`).click();
  await bob.button(`Remove ${CAROL}`).waitFor({ state: "detached" });
  await bob.hasStatus("Held by your server");

  wake();
  await expect.poll(() => alice.document?.participants.has(CAROL)).toBe(false);
});

test("an arrow key saves no role, and the focus stays in the list after a removal", async () => {
  const { alice, bob } = await neighbours("Text");
  const long = "someone.with.a.rather.long.name@gamma.test";
  alice.edit((edits) => [CAROL, long].forEach((it) => edits.setParticipant(it, "editor")));
  await bob.button("People: 4").click();
  const role = bob.page.getByLabel(`Role of ${CAROL}`);
  await role.press("ArrowDown");
  expect(await role.inputValue()).toBe("editor");
  await bob.press("ArrowDown", "Enter");
  await expect.poll(() => alice.document?.participants.get(CAROL)).toBe("contributor");

  await bob.page.setViewportSize({ width: 375, height: 667 });
  const row = bob.page.locator(".people .grow", { hasText: long });
  expect(await row.evaluate((it) => it.scrollWidth - it.clientWidth)).toBe(0);
  await bob.button(`Remove ${CAROL}`).click();
  await bob.isAt("Participants");
});
