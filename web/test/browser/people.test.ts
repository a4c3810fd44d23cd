// What the page says of people and accounts.
import { expect, onTestFinished, test } from "vitest";
import { HttpApi } from "../../src/client";
import {
  ALICE,
  BOB,
  credentialsOf,
  homeOf,
  passwordOf,
  startConversation,
} from "../support/federation";
import { exempt } from "../support/federation-setup";
import { Person } from "../support/person";

test("a name that was changed elsewhere shows when the window is used again", async () => {
  const bob = await Person.arrive(BOB);
  await bob.choose("Account and settings", "Change name");
  await bob.press("Escape");
  const api = new HttpApi(() => homeOf(BOB).urls, (await credentialsOf(BOB)).token);
  onTestFinished(() => api.rename(""));
  await api.rename("Robert");
  await bob.page.evaluate(() => dispatchEvent(new Event("focus")));
  await bob.reads("Robert");
  await api.rename("Bobby");
  await bob.choose("Account and settings", "Change name");
  await expect
    .poll(() => bob.page.getByRole("textbox", { name: "Name" }).inputValue())
    .toBe("Bobby");
});

test("a private reply's chip tells namesakes apart", async () => {
  const parent = await startConversation([BOB, "bob@gamma.test"], (edits) => edits.post("Who?"));
  await startConversation([BOB], (edits) =>
    edits.setAttribute("parent", `${parent.id}#${parent.document?.messages[0]?.id}`),
  );
  const alice = await Person.arrive(ALICE, parent.id);
  await alice.reads(`Private: alice and ${BOB}`);
});

test("a name that ends in @ signs in, and a new password is said to end hooks", async () => {
  const alice = await Person.arrive(ALICE, "", { signedOut: true });
  await alice.reads("Sign in to alpha.test");
  await alice.signIn("alice@", passwordOf(ALICE));
  await alice.choose("Account and settings", "Change password");
  await alice.reads("your hooks");
});

test("a paste of more strangers than one may invite gets one notice, and a true count", async () => {
  await exempt(homeOf(ALICE), false);
  onTestFinished(() => exempt(homeOf(ALICE)));
  const conversation = await startConversation([]);
  const alice = await Person.arrive(ALICE, conversation.id);
  await alice.button("People: 1").click();
  const guests = Array.from({ length: 3000 }, (_, i) => `guest${i}@beta.test`);
  await alice.page.getByLabel("Addresses to add").fill(guests.join(", "));
  await alice.button("Add").click();
  await alice.press("Escape");

  await alice.hasStatus("Not all saved");
  const added = () => conversation.document?.participants.size ?? 0;
  await expect.poll(() => alice.button(`People: ${added()}`).count()).toBe(1);
  expect(await alice.page.locator(".notice.danger").count()).toBe(1);
  expect(await alice.page.locator(".notice.danger li").count()).toBe(3001 - added());
  await alice.inspect("many-refused");
  await alice.button("Discard").click();
  await alice.button("Discard for good").click();
  await alice.hasStatus("Saved");
  await alice.page.reload();
  await alice.hasStatus("Saved");
});
