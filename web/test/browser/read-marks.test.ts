import { expect, test } from "vitest";
import { HttpApi } from "../../src/client";
import { BOB, credentialsOf, homeOf } from "../support/federation";
import { neighbours } from "../support/neighbours";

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
