import { expect, test } from "vitest";
import { attributesOf, HttpApi } from "../../src/client";
import { typeAt } from "../support/documents";
import { BOB, credentialsOf, homeOf, saved, startConversation } from "../support/federation";
import { mention } from "../support/mentions";
import { neighbours } from "../support/neighbours";
import { Person } from "../support/person";

test("a read mark that could not be sent is sent again, even once its conversation is left", async () => {
  const { alice, bob, aliceTypes } = await neighbours("Text");
  const api = new HttpApi(() => homeOf(BOB).urls, (await credentialsOf(BOB)).token);
  const readVersion = async () =>
    (await api.inbox({ limit: 20 })).conversations.find(({ id }) => id === alice.id)?.readVersion;
  await expect.poll(readVersion).toBe(2);
  // News could send the mark over the socket instead, and confirm it.
  bob.hearsNews = false;
  let failures = 0;
  await bob.page.route("**/read", async (route) => {
    await route.fulfill({ status: 500, json: {} });
    // The first visit may mark its own version again as it ends.
    if ((route.request().postDataJSON() as { version: number }).version === 3) failures++;
  });
  // The first mark of a visit is a call.
  await bob.page.evaluate(() => (location.hash = "#/"));
  await bob.message(0).waitFor({ state: "detached" });
  await aliceTypes(4, "!");
  await bob.page.evaluate((id) => (location.hash = `#/${id}`), alice.id);
  await expect.poll(() => failures).toBeGreaterThan(0);
  await bob.page.evaluate(() => (location.hash = "#/"));
  await bob.message(0).waitFor({ state: "detached" });
  const before = failures;
  await expect.poll(() => failures).toBeGreaterThan(before + 1);
  const accepted = bob.page.waitForResponse((it) => it.url().endsWith("/read") && it.ok());
  await bob.page.unroute("**/read");
  await accepted;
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

/** Alice has written 37 messages, one after another, since Bob's last visit if he has made one. */
async function longNews(hasVisited: boolean, prepare?: (bob: Person) => Promise<unknown>) {
  const alice = await startConversation([BOB], (edits) => edits.post("Old"));
  const api = new HttpApi(() => homeOf(BOB).urls, (await credentialsOf(BOB)).token);
  const entry = async () =>
    (await api.inbox({ limit: 20 })).conversations.find(({ id }) => id === alice.id);
  await expect.poll(async () => (await entry())?.version).toBe(2);
  if (hasVisited) await api.markRead(alice.id, 2);
  for (let i = 1; i <= 37; i++) {
    alice.edit((edits) => edits.post(`News ${i}`));
    await saved(alice);
  }
  await expect.poll(async () => (await entry())?.version).toBe(39);
  const bob = await Person.arrive(BOB, "", { viewport: { width: 1280, height: 560 } });
  await prepare?.(bob);
  await bob.page.goto(`/#/${alice.id}`);
  return { alice, entry, bob };
}

test("messages that were never on the screen stay unread", async () => {
  const { alice, bob, entry } = await longNews(true);
  const signpost = bob.page.locator(".signposts.below .news");
  const below = parseInt(await signpost.innerText());
  expect(below).toBeGreaterThan(20);
  await expect.poll(async () => (await entry())?.readVersion).toBeGreaterThan(2);
  expect(await entry()).toMatchObject({ unread: below });

  for (let i = 38 - below; i <= 37; i++) {
    await bob.message(i).scrollIntoViewIfNeeded();
    await bob.page.evaluate(() => new Promise(requestAnimationFrame));
  }
  await expect.poll(entry).toMatchObject({ unread: 0, readVersion: 39 });

  const old = alice.document?.messages[0] ?? expect.unreachable();
  alice.edit((edits) => edits.setAttribute("title", "Later"));
  await saved(alice);
  alice.edit((edits) => typeAt(3, "er")(edits, old));
  await bob.reads("1 new above");
  await expect.poll(entry).toMatchObject({ unread: 1, readVersion: 40 });
  await bob.button("1 new above").click();
  await expect.poll(entry).toMatchObject({ unread: 0 });
});

test("what was there before a first visit is read by it", async () => {
  const { bob, entry } = await longNews(false);
  await expect.poll(entry).toMatchObject({ unread: 0, invited: false });
  expect(await bob.page.locator(".signposts .news").count()).toBe(0);
});

test("messages off the screen can all be marked as read", async () => {
  const { bob, entry } = await longNews(true);
  await bob.reads(/\d+ new below/);
  await expect.poll(async () => (await entry())?.readVersion).toBeGreaterThan(2);
  expect((await entry())?.unread).toBeGreaterThan(0);
  await bob.choose("Conversation actions", "Mark all as read");
  await expect.poll(entry).toMatchObject({ unread: 0 });
  expect(await bob.page.locator(".signposts .news").count()).toBe(0);
});

test("old messages are not called new because the changes could not be read", async () => {
  let failures = 0;
  const { bob } = await longNews(true, ({ page }) =>
    // Each call tries the three nodes.
    page.route("**/changes?*", (route) => (++failures <= 6 ? route.abort() : route.continue())),
  );
  await bob.message(1).locator(".tag", { hasText: "New" }).waitFor();
  expect(await bob.message(0).locator(".tag").count()).toBe(0);
});

test("the mark follows the reader past the changes that were read at first", async () => {
  const { bob, entry } = await longNews(true, ({ page }) =>
    // Only 16 pages are read at a time.
    page.route("**/changes?*", (route) =>
      route.continue({
        url: route
          .request()
          .url()
          .replace(/limit=\d+/, "limit=1"),
      }),
    ),
  );
  const signpost = bob.page.locator(".signposts.below .news");
  await signpost.waitFor();
  for (let i = 1; i <= 25; i++) {
    await bob.message(i).scrollIntoViewIfNeeded();
    await bob.page.evaluate(() => new Promise(requestAnimationFrame));
  }
  const surplus = async () =>
    ((await entry())?.unread ?? NaN) - parseInt(await signpost.innerText());
  await expect.poll(surplus).toBe(0);
  expect((await entry())?.readVersion).toBeGreaterThanOrEqual(27);
});

test("a style that crossed a message's deletion does not hold the mark back", async () => {
  const alice = await startConversation([BOB], (edits) => {
    const deleted = edits.post("Wrong");
    edits.post("Right");
    edits.deleteMessage(deleted);
    const attributes = attributesOf({ first: "1", line: "h1" });
    edits.insert(deleted, undefined, [{ text: "\n", attributes }]);
  });
  const api = new HttpApi(() => homeOf(BOB).urls, (await credentialsOf(BOB)).token);
  await Person.arrive(BOB, alice.id);
  await expect
    .poll(async () =>
      (await api.inbox({ limit: 20 })).conversations.find(({ id }) => id === alice.id),
    )
    .toMatchObject({ unread: 0, readVersion: alice.version });
});

test("a first visit points to a mention that the list has yet to hear of", async () => {
  const alice = await startConversation([BOB], (edits) => edits.post("Old"));
  const api = new HttpApi(() => homeOf(BOB).urls, (await credentialsOf(BOB)).token);
  const bob = await Person.arrive(BOB);
  const link = bob.page.locator(`a[href="#/${alice.id}"]`);
  await link.waitFor();
  await bob.page.route(
    ({ pathname }) => pathname.endsWith("/conversations"),
    (route) => route.abort(),
  );
  await mention(alice, BOB, "approve this");
  alice.edit((edits) => edits.post("step\n".repeat(200)));
  await saved(alice);
  await expect
    .poll(async () => (await api.changes(alice.id, alice.version - 1, 1)).changes)
    .toHaveLength(1);
  await link.click();
  await bob.reads("1 new above");
  expect((await api.attention(alice.id)).mention).toBeDefined();
  // Other tests use this account, and must meet no alert.
  await api.markRead(alice.id, alice.version);
});

test.each(["open", "cut off", "closed"])(
  "a mention far up a long message stays unread until it is seen, if the page was %s",
  async (state) => {
    const text = `Owner: \n${"step\n".repeat(200)}end`;
    const alice = await startConversation([BOB], (edits) => edits.post(text));
    const runbook = alice.document?.messages[0] ?? expect.unreachable();
    const api = new HttpApi(() => homeOf(BOB).urls, (await credentialsOf(BOB)).token);
    const readVersion = async () => (await api.attention(alice.id)).readVersion;
    const bob = await Person.arrive(BOB, alice.id, { cuttable: true });
    await expect.poll(readVersion).toBe(alice.version);
    if (state === "cut off") bob.linked = false;
    if (state === "closed") {
      await bob.page.goto("/#/");
      await bob.message(0).waitFor({ state: "detached" });
    }
    alice.edit((edits) => typeAt(text.length, "!")(edits, runbook));
    await saved(alice);
    const call = { text: "@bob", attributes: attributesOf({ mention: BOB }) };
    alice.edit((edits) => edits.insert(runbook, runbook.items.before(7), [call]));
    await saved(alice);
    await expect.poll(async () => (await api.attention(alice.id)).mention).toBeDefined();
    if (state === "cut off") bob.linked = true;
    if (state === "closed") await bob.page.goto(`/#/${alice.id}`);

    await bob.reads("1 new above");
    expect(await readVersion()).toBeLessThan(alice.version);
    await bob.button("1 new above").click();
    await expect.poll(readVersion).toBe(alice.version);

    await bob.editor(0).getByText("end!").scrollIntoViewIfNeeded();
    alice.edit((edits) => typeAt(text.length, "?")(edits, runbook));
    await saved(alice);
    await expect.poll(readVersion).toBe(alice.version);
  },
);
