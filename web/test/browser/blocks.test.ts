import { expect, onTestFinished, test } from "vitest";
import { HttpApi } from "../../src/client";
import { ALICE, credentialsOf, homeOf, startConversation } from "../support/federation";
import { Person } from "../support/person";
import { inspectWideAndNarrow } from "../support/situations";

const GUEST = "bob@gamma.test";

test("someone blocks an inviter from their inbox", async () => {
  const api = new HttpApi(() => homeOf(GUEST).urls, (await credentialsOf(GUEST)).token);
  onTestFinished(() => api.setBlocked(ALICE, false));
  const first = await startConversation([GUEST]);
  const guest = await Person.arrive(GUEST);
  const entryOf = (id: string) => guest.page.locator(`.inbox li:has(a[href="#/${id}"])`);
  await entryOf(first.id).hover();
  await entryOf(first.id).locator("[aria-haspopup]").click();
  await guest.page.getByRole("menuitem", { name: "Block invitations" }).click();
  await guest.button(`Block ${ALICE}`).click();
  await guest.button(`Unblock ${ALICE}`).waitFor();
  await inspectWideAndNarrow(guest, "blocks");

  const unwanted = await startConversation([GUEST]);
  await expect.poll(() => unwanted.document?.participants.has(GUEST)).toBe(false);
  await guest.button(`Unblock ${ALICE}`).click();
  await guest.reads("Not blocked");
  await entryOf((await startConversation([GUEST])).id).waitFor();
  expect(await entryOf(unwanted.id).count()).toBe(0);
});

test("a name or a web address blocks nobody, and is refused", async () => {
  const guest = await Person.arrive(GUEST);
  await guest.choose("Account and settings", "Blocked invitations");
  for (const word of ["bob", "Bob Lee", "https://beta.test"]) {
    await guest.page.getByLabel("Address or domain").fill(word);
    await guest.press("Enter");
    await guest.reads(`“${word}” is not an address or a domain`);
  }
  await guest.page.getByLabel("Address or domain").fill(" @Spam.Test ");
  await guest.press("Enter");
  await guest.button("Unblock spam.test").click();
  await guest.reads("Not blocked");
});
