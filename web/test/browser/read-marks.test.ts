import { expect, test } from "vitest";
import { HttpApi } from "../../src/client";
import { BOB, credentialsOf, homeOf, saved, startConversation } from "../support/federation";
import { neighbours } from "../support/neighbours";
import { Person } from "../support/person";

test("a read mark that could not be sent is sent again, even once its conversation is left", async () => {
  const { alice, bob, aliceTypes } = await neighbours("Text");
  const api = new HttpApi(() => homeOf(BOB).urls, (await credentialsOf(BOB)).token);
  const readVersion = async () =>
    (await api.inbox({ limit: 20 })).conversations.find(({ id }) => id === alice.id)?.readVersion;
  await expect.poll(readVersion).toBe(2);
  let failures = 0;
  await bob.page.route("**/read", async (route) => {
    await route.fulfill({ status: 500, json: {} });
    failures++;
  });
  await aliceTypes(4, "!");
  await expect.poll(() => failures).toBeGreaterThan(0);
  await bob.page.evaluate(() => (location.hash = "#/"));
  await bob.message(0).waitFor({ state: "detached" });
  const before = failures;
  await expect.poll(() => failures).toBeGreaterThan(before + 1);
  await bob.page.unroute("**/read");
  await expect.poll(readVersion).toBe(3);
});

test("what is new is marked in a conversation that the list does not show", async () => {
  const alice = await startConversation([BOB], (edits) => edits.post("Old"));
  const api = new HttpApi(() => homeOf(BOB).urls, (await credentialsOf(BOB)).token);
  const entry = async () =>
    (await api.inbox({ limit: 20 })).conversations.find(({ id }) => id === alice.id);
  await expect.poll(async () => (await entry())?.version).toBe(2);
  await api.markRead(alice.id, 2);
  alice.edit((edits) => edits.post("Fresh"));
  await saved(alice);
  await expect.poll(entry).toMatchObject({ readVersion: 2, unread: 1 });
  const bob = await Person.arrive(BOB);
  await bob.page.getByLabel("Search").fill("nothinghasthisword");
  await bob.reads("Nothing matches");
  await bob.page.evaluate((id) => (location.hash = `#/${id}`), alice.id);
  await bob.message(1).locator(".tag", { hasText: "New" }).waitFor();
  await expect.poll(entry).toMatchObject({ readVersion: 3 });
});

test("what is new is marked in a conversation whose entry in the list is out of date", async () => {
  const alice = await startConversation([BOB], (edits) => edits.post("Old"));
  const api = new HttpApi(() => homeOf(BOB).urls, (await credentialsOf(BOB)).token);
  const entry = async () =>
    (await api.inbox({ limit: 20 })).conversations.find(({ id }) => id === alice.id);
  await expect.poll(async () => (await entry())?.version).toBe(2);
  await api.markRead(alice.id, 2);
  await expect.poll(entry).toMatchObject({ readVersion: 2, unread: 0 });
  const bob = await Person.arrive(BOB);
  const link = bob.page.locator(`a[href="#/${alice.id}"]`);
  await link.waitFor();
  await bob.page.route(
    ({ pathname, searchParams }) =>
      pathname.endsWith("/conversations") && !searchParams.has("unread"),
    (route) => route.abort(),
  );
  alice.edit((edits) => edits.post("Fresh"));
  await expect.poll(entry).toMatchObject({ readVersion: 2, unread: 1 });
  await link.click();
  await bob.message(1).locator(".tag", { hasText: "New" }).waitFor();
  await expect.poll(entry).toMatchObject({ readVersion: 3 });
});
