import type { Page } from "playwright-core";
import { expect, onTestFinished, test } from "vitest";
import { NOTIFICATIONS_LOCK } from "../../src/app/alerts/alert";
import { type Credentials, HttpApi } from "../../src/client";
import { newProfile } from "../support/browser";
import { ALICE, BOB, freeze, homeOf, saved, startConversation } from "../support/federation";
import { mention } from "../support/mentions";
import { Person } from "../support/person";
import { PushService } from "../support/push-service";
import { answer503, inspectWideAndNarrow, signedIn } from "../support/situations";

function shownIn(page: Page): Promise<string[]> {
  return page.evaluate(async (lock) => {
    const worker = await navigator.serviceWorker.ready;
    const shown = await navigator.locks.request(lock, () => worker.getNotifications());
    return shown.map(({ title, body }) => `${title}: ${body}`);
  }, NOTIFICATIONS_LOCK);
}

async function subscribedBob() {
  const alice = await startConversation([BOB], (edits) => edits.setAttribute("title", "Outage"));
  const bob = await signedIn(BOB, "", { permissions: ["notifications"], profile: newProfile() });
  const service = new PushService();
  await service.serve(bob);
  const stored = await bob.page.evaluate(() => localStorage.getItem("lattice.1.accounts") ?? "");
  onTestFinished(async () => {
    const [credentials] = JSON.parse(stored) as Credentials[];
    await new HttpApi(() => homeOf(BOB).urls, credentials?.token).signOut();
    alice.edit((edits) => edits.removeParticipant(BOB));
    await saved(alice);
  });
  await bob.page.reload();
  await bob.choose("Account and settings", "Notifications");
  await bob.button("Turn on").click();
  await bob.reads("They are on.");
  return { alice, bob, service };
}

/** Returns what gives a push to the service worker, as the browser would. */
async function pushesTo({ context, page }: Person): Promise<(data?: string) => Promise<unknown>> {
  const devtools = await context.newCDPSession(page);
  let registrationId = "";
  devtools.on("ServiceWorker.workerRegistrationUpdated", ({ registrations }) => {
    registrationId = registrations[0]?.registrationId ?? registrationId;
  });
  await devtools.send("ServiceWorker.enable");
  await expect.poll(() => registrationId).not.toBe("");
  const { origin } = new URL(page.url());
  return (data = "") =>
    devtools.send("ServiceWorker.deliverPushMessage", { origin, registrationId, data });
}

test("with the app closed, a mention from another domain is pushed, and shown once", async () => {
  const { alice, bob, service } = await subscribedBob();
  await inspectWideAndNarrow(bob, "notifications");
  await bob.page.goto("/favicon.svg");
  await mention(alice, BOB, "the pool is full 🔥");
  await expect.poll(() => service.pushes()).toHaveLength(1);
  await mention(alice, BOB, "are you there?");
  await expect.poll(() => service.pushes()).toHaveLength(2);

  const [first, second] = service.pushes();
  const deliver = await pushesTo(bob);
  const headline = `${ALICE} mentioned you in “Outage”`;
  await deliver(first);
  await expect.poll(() => shownIn(bob.page)).toEqual([`${headline}: @bob the pool is full 🔥`]);
  await deliver(second);
  await expect.poll(() => shownIn(bob.page)).toEqual([`${headline}: @bob are you there?`]);

  // A new leader may repeat one. The last shows that the repeat has been dealt with.
  await deliver(first);
  await deliver(second?.replace(alice.id, "alpha.test/another"));
  await expect.poll(() => shownIn(bob.page)).toHaveLength(2);
  expect((await shownIn(bob.page)).join()).not.toContain("pool");
});

test("a subscription that the server could not take is renewed", async () => {
  const { bob } = await subscribedBob();
  const recover = await answer503(bob.page, /\/v1\/push$/);
  await bob.page.reload();
  await bob.choose("Account and settings", "Notifications");
  await bob.reads("They are on only while a tab is open.");
  await recover();
  await bob.reads("They are on.");
});

test("a hidden tab shows a notification, until it is read elsewhere or they are turned off", async () => {
  const { alice, bob, service } = await subscribedBob();
  await bob.page.evaluate(() => void Object.defineProperty(document, "hidden", { value: true }));
  await mention(alice, BOB, "look");
  await expect
    .poll(() => shownIn(bob.page))
    .toEqual([`${ALICE} mentioned you in “Outage”: @bob look`]);
  await expect.poll(() => service.pushes()).toHaveLength(1);
  const phone = await Person.arrive(BOB, alice.id);
  await expect.poll(() => shownIn(bob.page)).toEqual([]);
  await phone.page.goto("/#/");

  await bob.button("Turn off").click();
  await bob.reads("They are off.");
  await mention(alice, BOB, "again");
  await phone.reads(`${ALICE} mentioned you`);
  await bob.reads(`${ALICE}: @bob again`);
  expect(await shownIn(bob.page)).toEqual([]);
  expect(service.pushes()).toHaveLength(1);
});

test("the app loads and works while the node in the address bar hangs, and loads offline", async () => {
  const alice = await startConversation([BOB], (edits) => edits.post("Still"));
  const bob = await Person.arrive(BOB, alice.id);
  await bob.page.evaluate(async () => (await navigator.serviceWorker.ready).scope);

  const wake = freeze(homeOf(BOB).pids.slice(0, 1));
  await bob.page.reload();
  await bob.point(0, "Still");
  await bob.type(" here");
  await expect.poll(() => alice.document?.messages[0]?.text).toBe("Still here");
  wake();

  await bob.context.setOffline(true);
  await bob.page.reload();
  await bob.reads("Reconnecting…");
  await bob.inspect("loaded-offline");
  await bob.context.setOffline(false);
  await bob.sees("Still here");
});
