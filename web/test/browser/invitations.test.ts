import { expect, test } from "vitest";
import { LOOK_UP_MS } from "../../src/app/conversation/addresses";
import { HttpApi, type InboxEntry } from "../../src/client";
import {
  ALICE,
  BOB,
  CAROL,
  clientOf,
  credentialsOf,
  freeze,
  homeOf,
  join,
  saved,
  startConversation,
} from "../support/federation";
import { Person } from "../support/person";
import { inspectWideAndNarrow } from "../support/situations";

const entryOf = ({ page }: Person, id: string) => page.locator(`li:has(> a[href="#/${id}"])`);

/** A transaction waits for the writes that Bob's page has begun. */
const writesEnd = ({ page }: Person) =>
  page.evaluate(async (name) => {
    const request = indexedDB.open(name);
    await new Promise((resolve) => (request.onsuccess = resolve));
    const count = request.result.transaction("unsaved").objectStore("unsaved").count();
    await new Promise((resolve) => (count.onsuccess = resolve));
    request.result.close();
  }, `lattice/${BOB}`);

async function listedFor(address: string): Promise<string[]> {
  const api = new HttpApi(() => homeOf(address).urls, (await credentialsOf(address)).token);
  return (await api.inbox({ limit: 100 })).conversations.map(({ id }) => id);
}

/** A page looks an address up only while it is connected, and gives up on a slow answer. */
async function submitAndAwaitLookUp(person: Person): Promise<void> {
  await person.page.evaluate((limitMs) => {
    // Of the timers with that length, only the look-up's has a result to fall back on.
    window.setTimeout = new Proxy(setTimeout, {
      apply: (set, _this, call: Parameters<typeof setTimeout>) =>
        call[1] === limitMs && call.length > 2 ? 0 : set(...call),
    });
  }, LOOK_UP_MS);
  await person.page.locator(".account .avatar.here").waitFor();
  await person.press("Enter");
}

test("a mistyped address is refused on the own domain, and reported from another", async () => {
  const alice = await Person.arrive(ALICE);
  await alice.button("Start a conversation").click();
  await alice.page.getByLabel("Title").fill("Typos");
  const people = alice.page.getByLabel("People, from any organisation");
  await people.fill("alcie@alpha.test");
  await submitAndAwaitLookUp(alice);
  await alice.reads("Nobody has the address alcie@alpha.test");
  await people.fill("bobb@beta.test, alice@betta.test, bob@Beta.TEST.");
  await alice.press("Enter");
  await alice.reads("bobb@beta.test: No such account");
  await alice.reads("Not delivered to betta.test");
  await inspectWideAndNarrow(alice, "invitations-missed");
  await expect.poll(() => listedFor(BOB)).toContain(alice.conversation);

  await alice.button("People: 4").click();
  await alice.page.getByLabel("Addresses to add").fill("Dan Smith <dan@alpha.test>");
  await submitAndAwaitLookUp(alice);
  await alice.reads("Nobody has the address dan@alpha.test");
  await inspectWideAndNarrow(alice, "people-absent");
  await alice.button("Remove bobb@beta.test").click();
  await alice.button("Remove alice@betta.test").click();
  await alice.page.getByText("reached nobody").waitFor({ state: "detached" });
  await alice.hasStatus("Saved");
});

test("a bare name adds no namesake, in any people field", async () => {
  const conversation = await startConversation([BOB, "bob@alpha.test"], (edits) =>
    edits.post("Hi"),
  );
  const alice = await Person.arrive(ALICE, conversation.id);
  const refuses = async (label: string, name: string) => {
    await alice.page.getByLabel(label, { exact: true }).fill(name);
    await alice.press("Enter");
    await alice.reads(`“${name}” is not an address`);
  };
  await alice.choose(0, "Reply privately");
  await refuses("With", "bob");
  await alice.press("Escape");
  await alice.button("New conversation").click();
  await alice.page.getByRole("dialog").getByLabel("Title").fill("Secret");
  await refuses("People, from any organisation", "bob");
  await inspectWideAndNarrow(alice, "people-bare-name");
  await alice.press("Escape");
  await alice.button("People: 3").click();
  await refuses("Addresses to add", "carol");
  await alice.page.getByLabel("Addresses to add").fill(`Carol <${CAROL}>`);
  await alice.press("Enter");
  await expect
    .poll(() => [...(conversation.document?.participants.keys() ?? [])].sort())
    .toEqual([ALICE, "bob@alpha.test", BOB, CAROL]);
});

test("an editor becomes the owner when the only one has no account", async () => {
  const conversation = await startConversation([BOB], (edits) => edits.post("Start."));
  const bob = await Person.arrive(BOB, conversation.id);
  // The last real owner can leave only before the mistake is known.
  conversation.edit((edits) => {
    edits.setParticipant("nobody@gamma.test", "owner");
    edits.removeParticipant(ALICE);
  });
  await bob.reads("No such account");
  await bob.button("People: 2").click();
  await bob.button("Become owner").waitFor();
  await inspectWideAndNarrow(bob, "people-orphaned");
  await bob.button("Become owner").click();
  await bob.hasStatus("Saved");
  expect((await join(BOB, conversation.id)).document?.participants.get(BOB)).toBe("owner");
});

test("a private reply takes no outsiders", async () => {
  const conversation = await startConversation([BOB], (edits) => edits.post("Question"));
  const bob = await Person.arrive(BOB, conversation.id);
  await bob.choose(0, "Reply privately");
  await bob.button("Start private reply").click();
  await bob.reads("Only the people here can see it");
  await bob.button("People: 2").click();
  await bob.page.getByLabel("Addresses to add").fill(CAROL);
  await bob.press("Enter");
  await bob.reads(`${CAROL} is not in the conversation that this replies to`);
});

test("nor does one that was listed before it named what it answers", async () => {
  const conversation = await startConversation([BOB], (edits) => edits.post("Question"));
  const bob = await Person.arrive(BOB, conversation.id);
  await bob.page.route(/\/v1\/conversations\?/, async (route) => {
    const page = (await (await route.fetch()).json()) as { conversations: InboxEntry[] };
    const conversations = page.conversations.map((entry) =>
      entry.parent ? { ...entry, version: 1, parent: undefined } : entry,
    );
    await route.fulfill({ json: { ...page, conversations } });
  });
  await bob.choose(0, "Reply privately");
  await bob.button("Start private reply").click();
  await expect.poll(() => bob.conversation).not.toBe(conversation.id);
  await entryOf(bob, bob.conversation).waitFor();
  await bob.hasStatus("Saved");
  await bob.button("People: 2").click();
  await bob.page.getByLabel("Addresses to add").fill(CAROL);
  await bob.press("Enter");
  await bob.reads(`${CAROL} is not in the conversation that this replies to`);
  await bob.page.unrouteAll({ behavior: "ignoreErrors" });
});

test("with the host down, leaving and dismissing clear the list at once, and the departures follow", async () => {
  const left = await startConversation([BOB], (edits) => edits.post("Start."));
  const unwanted = await startConversation([BOB]);
  const bob = await Person.arrive(BOB, left.id);
  await entryOf(bob, unwanted.id).getByText("New", { exact: true }).waitFor();
  const wake = freeze(homeOf(ALICE).pids);
  await bob.choose("Conversation actions", "Leave conversation");
  await bob.button("Leave").click();
  await inspectWideAndNarrow(bob, "invitation");
  await entryOf(bob, unwanted.id).getByRole("button").click();
  await bob.button("Dismiss").click();
  for (const { id } of [left, unwanted]) {
    await entryOf(bob, id).waitFor({ state: "detached" });
    await expect.poll(() => listedFor(BOB)).not.toContain(id);
  }
  await bob.page.goto(`/#/${left.id}`);
  await bob.page.reload();
  await bob.reads("you are not in it");

  wake();
  for (const { document } of [left, unwanted])
    await expect.poll(() => document?.participants.has(BOB)).toBe(false);
});

test("the tab counts unread conversations beyond the loaded page", async () => {
  const reader = "bob@gamma.test";
  const writer = await clientOf("carol@gamma.test");
  const started = Array.from({ length: 45 }, () => writer.create());
  for (const conversation of started)
    conversation.edit((edits) => edits.setParticipant(reader, "editor"));
  for (const conversation of started) await saved(conversation);
  const { page } = await Person.arrive(reader);
  await expect.poll(async () => Number(/\d+/.exec(await page.title()))).toBeGreaterThanOrEqual(45);
  expect(await page.locator(".entry").count()).toBe(40);
});

test("a search marks whole terms, through styles and inline replies, and opens at their message", async () => {
  const conversation = await startConversation([BOB], (edits) => {
    edits.post("A client saw 10 errors, 0 warnings and 7 crashes.");
    for (let i = 0; i < 40; i++) edits.post(`Filler ${i}`);
    edits.post("The C++ service on 10.0.0.7, by the Café");
    for (let i = 0; i < 40; i++) edits.post(`Filler ${i}`);
  });
  const alice = await Person.arrive(ALICE, conversation.id);
  await alice.point(41, "serv");
  await alice.press("Control+Alt+m");
  await alice.type("Which?");
  await alice.hasStatus("Saved");
  const bob = await Person.arrive(BOB);
  await bob.page.getByLabel("Search").fill("c++ 10.0.0.7 service cafe");
  await bob.page.locator(`a[href^="#/${conversation.id}?"]`).click();
  const marked = () =>
    bob.page.evaluate(() =>
      [...(CSS.highlights.get("in-messages") ?? [])].map((range) => (range as Range).toString()),
    );
  await expect.poll(marked).toEqual(["C++", "10.0.0.7", "service", "Café"]);
  await bob.hasInView("Which?");
});

test("an invitation that the server has not checked is made when its dialog closes", async () => {
  const conversation = await startConversation([BOB], (edits) => edits.post("Start."));
  const bob = await Person.arrive(BOB, conversation.id);
  const guest = "carol@beta.test";
  await bob.page.route(/\/v1\/addresses\//, () => undefined);
  await bob.button("People: 2").click();
  await bob.page.getByLabel("Addresses to add").fill(guest);
  await bob.press("Enter", "Escape");
  await bob.page.evaluate(() => (location.hash = "#/"));
  await expect.poll(() => conversation.document?.participants.get(guest)).toBe("editor");
});

test("it is also made when the page goes elsewhere with the dialog open", async () => {
  const conversation = await startConversation([BOB], (edits) => edits.post("Start."));
  const bob = await Person.arrive(BOB, conversation.id);
  const guest = "carol@beta.test";
  await bob.page.route(/\/v1\/addresses\//, () => undefined);
  await bob.button("People: 2").click();
  await bob.page.getByLabel("Addresses to add").fill(guest);
  await bob.press("Enter");
  await bob.page.evaluate(() => (location.hash = "#/"));
  await expect.poll(() => conversation.document?.participants.get(guest)).toBe("editor");
});

test.each(["closes", "goes to another site"])(
  "the next page makes it if its tab %s",
  async (how) => {
    const conversation = await startConversation([BOB], (edits) => edits.post("Start."));
    const bob = await Person.arrive(BOB, conversation.id);
    const guest = "carol@beta.test";
    await bob.page.route(/\/v1\/addresses\//, () => undefined);
    await bob.button("People: 2").click();
    await bob.page.getByLabel("Addresses to add").fill(guest);
    await bob.press("Enter");
    await writesEnd(bob);
    await (how === "closes" ? bob.page.close() : bob.page.goto("about:blank"));
    bob.page = await bob.newTab(conversation.id);
    await expect.poll(() => conversation.document?.participants.get(guest)).toBe("editor");
  },
);

test("an unchecked invitation to a private reply is listed as not saved once its tab has closed", async () => {
  const parent = await startConversation([BOB, CAROL], (edits) => edits.post("Question"));
  const reply = await startConversation([BOB], (edits) => {
    edits.setAttribute("parent", `${parent.id}#${parent.document?.messages[0]?.id}`);
    edits.post("Aside");
  });
  const bob = await Person.arrive(BOB, reply.id);
  // Without these answers, the check of a private reply's invitation cannot end in time.
  await bob.page.route(/\/v1\/conversations\?|\/participants$/, () => undefined);
  await bob.page.reload();
  await bob.button("People: 2").click();
  await bob.page.getByLabel("Addresses to add").fill(CAROL);
  await bob.press("Enter");
  await bob.page.close();
  bob.page = await bob.newTab(reply.id);
  await bob.editor(0).waitFor();
  await bob.page.getByText(`Making ${CAROL} an editor`).waitFor();
  expect(reply.document?.lists(CAROL)).toBe(false);
});

test("a private reply that is listed without its parent takes no outsiders", async () => {
  const conversation = await startConversation([BOB], (edits) => edits.post("Question"));
  const bob = await Person.arrive(BOB, conversation.id);
  await bob.page.route(/\/v1\/conversations\?/, async (route) => {
    const page = (await (await route.fetch()).json()) as { conversations: InboxEntry[] };
    const conversations = page.conversations.map((it) => ({ ...it, version: 2, parent: null }));
    await route.fulfill({ json: { ...page, conversations } });
  });
  await bob.page.route(/\/entry$/, async (route) => {
    const response = await route.fetch();
    const entry = (await response.json()) as InboxEntry;
    await route.fulfill({ response, json: { ...entry, version: 2, parent: null } });
  });
  await bob.choose(0, "Reply privately");
  await bob.button("Start private reply").click();
  await expect.poll(() => bob.conversation).not.toBe(conversation.id);
  await entryOf(bob, bob.conversation).waitFor();
  await bob.reads("Still only the people here can see it");
  await bob.button("People: 2").click();
  await bob.page.getByLabel("Addresses to add").fill(CAROL);
  await bob.press("Enter");
  await bob.reads(`${CAROL} is not in the conversation that this replies to`);
  await bob.page.unrouteAll({ behavior: "ignoreErrors" });
});

test("a private reply that a search found takes the parent's people offline", async () => {
  const parent = await startConversation([BOB, CAROL], (edits) => edits.post("Question"));
  const word = `aside${Date.now()}`;
  const reply = await startConversation([BOB], (edits) => {
    edits.setAttribute("parent", `${parent.id}#${parent.document?.messages[0]?.id}`);
    edits.post(word);
  });
  const bob = await Person.arrive(BOB);
  await entryOf(bob, parent.id).waitFor();
  await bob.page.getByLabel("Search").fill(word);
  await bob.page.locator(`a[href^="#/${reply.id}?"]`).click();
  await bob.reads("Only the people here can see it");
  await bob.page.route(/\/participants$/, (route) => route.abort());
  await bob.button("People: 2").click();
  await bob.page.getByLabel("Addresses to add").fill(CAROL);
  await bob.press("Enter");
  await expect.poll(() => reply.document?.participants.get(CAROL)).toBe("editor");
});

test("a private reply whose parent the inbox lacks takes nobody without the server", async () => {
  const parent = await startConversation([BOB], (edits) => edits.post("Question"));
  const reply = await startConversation([BOB], (edits) => {
    edits.setAttribute("parent", `${parent.id}#${parent.document?.messages[0]?.id}`);
    edits.post("Aside");
  });
  const bob = await Person.arrive(BOB, reply.id);
  await bob.page.route(/\/v1\/conversations\?/, async (route) => {
    const page = (await (await route.fetch()).json()) as { conversations: InboxEntry[] };
    const conversations = page.conversations
      .filter(({ id }) => id !== parent.id)
      .map((it) => ({ ...it, version: 2, parent: null }));
    await route.fulfill({ json: { ...page, conversations } });
  });
  await bob.page.reload();
  await entryOf(bob, reply.id).waitFor();
  await bob.page.route(/\/v1\/addresses\//, () => undefined);
  await bob.page.route(/\/participants$/, () => undefined);
  await bob.button("People: 2").click();
  await bob.page.getByLabel("Addresses to add").fill(CAROL);
  await bob.press("Enter", "Escape");
  await bob.reads(`Not added: ${CAROL}`);
  await bob.page.unrouteAll({ behavior: "ignoreErrors" });
});

test("inviting many people does not read the device's store once for each", async () => {
  const conversation = await startConversation([], (edits) => edits.post("Hi"));
  const alice = await Person.arrive(ALICE, conversation.id);
  const guests = Array.from({ length: 100 }, (_, i) => `guest${i}@gamma.test`);
  await alice.button("People: 1").click();
  await alice.page.getByLabel("Addresses to add").fill(guests.join(", "));
  const reads = await alice.page.evaluateHandle(() => {
    const reads = { count: 0 };
    IDBObjectStore.prototype.getAll = new Proxy(Reflect.get(IDBObjectStore.prototype, "getAll"), {
      apply(getAll, store: IDBObjectStore, values: []) {
        if (store.name === "unsaved") reads.count++;
        return getAll.apply(store, values);
      },
    });
    return reads;
  });
  await alice.press("Enter");
  await expect.poll(() => conversation.document?.participants.size).toBe(101);
  expect(await reads.evaluate(({ count }) => count)).toBeLessThan(10);
});

test("someone who was removed from the parent adds nobody to a private reply", async () => {
  const parent = await startConversation([BOB], (edits) => edits.post("Question"));
  const reply = await startConversation([BOB], (edits) => {
    edits.setAttribute("parent", `${parent.id}#${parent.document?.messages[0]?.id}`);
    edits.post("Aside");
  });
  const bob = await Person.arrive(BOB, parent.id);
  parent.edit((edits) => edits.removeParticipant(BOB));
  await bob.reads("You are no longer in this conversation");
  await bob.page.goto(`/#/${reply.id}`);
  await bob.page.reload();
  await bob.reads("This is not marked as a reply");
  await bob.button("People: 2").click();
  await bob.page.getByLabel("Addresses to add").fill(CAROL);
  await bob.press("Enter");
  await bob.reads("You are not in the conversation that this replies to");
  expect(reply.document?.lists(CAROL)).toBe(false);
});
