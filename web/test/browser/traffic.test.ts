// `lattice bench --like-browsers` imitates the page. Both are held to one record of what they send.
import { readFileSync } from "node:fs";
import { setTimeout as pause } from "node:timers/promises";
import { expect, test } from "vitest";
import { ENTRY_GAPS } from "../../src/app/account/inbox-pace";
import { MOST_FOLLOWED_PEOPLE } from "../../src/app/conversation/crowds";
import { MARK_GAPS } from "../../src/app/conversation/read-mark";
import type { Conversation } from "../../src/client";
import { typeAt } from "../support/documents";
import { apiOf, BOB, newAccount, saved, startConversation } from "../support/federation";
import { setHidden } from "../support/hiding";
import { Person } from "../support/person";
import { Traffic } from "../support/traffic";

type Range = readonly [number, number];

const record = JSON.parse(
  readFileSync("../load/src/test/resources/page-traffic.json", "utf8"),
) as Record<"keys" | "keyGapMs" | "restMs", number> & {
  names: Range;
  steps: Record<string, Record<string, Range>>;
};

async function reaches(conversation: Conversation, address: string): Promise<void> {
  await saved(conversation);
  const api = await apiOf(address);
  await expect
    .poll(async () => (await api.entry(conversation.id)).version)
    .toBe(conversation.version);
}

/** The page's time stands until its server has the first key, and the last. */
async function typeIn(conversation: Conversation, reader: string, traffic: Traffic): Promise<void> {
  const message = conversation.document?.messages[0] ?? expect.unreachable();
  for (let key = 1; key <= record.keys; key++) {
    conversation.edit((edits) => typeAt(message.items.length, "x")(edits, message));
    if (key === 1 || key === record.keys) await reaches(conversation, reader);
    await traffic.pass(record.keyGapMs);
  }
}

test("the page keeps the paces of the record", () => {
  expect(record).toMatchObject({
    entryGaps: ENTRY_GAPS,
    markGaps: MARK_GAPS,
    mostFollowedPeople: MOST_FOLLOWED_PEOPLE,
  });
});

test("the page sends what the record says", async () => {
  const reader = await newAccount();
  const other = await startConversation([reader], (edits) => edits.post("Elsewhere"));
  // A namesake would be asked whether it is a successor.
  const alice = await startConversation([reader], (edits) => {
    edits.setAttribute("title", crypto.randomUUID());
    edits.post("Here");
  });
  await reaches(other, reader);
  await reaches(alice, reader);
  const bob = await Person.arrive(reader);
  const traffic = await Traffic.of(bob.page);
  const hears = (conversation: Conversation) => typeIn(conversation, reader, traffic);
  const steps: Record<string, () => Promise<unknown>> = {
    opens: async () => {
      await bob.page.goto(`/#/${alice.id}`);
      await traffic.passUntil(() => bob.editor(0).isVisible());
    },
    reads: () => hears(alice),
    types: async () => {
      await bob.editor(0).click();
      for (let key = 0; key < record.keys; key++) {
        await bob.type("y");
        await traffic.pass(record.keyGapMs);
      }
    },
    idles: () => traffic.pass(record.restMs),
    "hears of another": () => hears(other),
    reconnects: () => traffic.cut(),
    "is hidden": () => setHidden(bob, true).then(() => hears(alice)),
    "stays hidden": () => traffic.pass(2 * record.restMs).then(() => hears(alice)),
    "is shown": async () => {
      await setHidden(bob, false);
      const text = alice.document?.messages[0]?.text;
      await traffic.passUntil(async () => (await bob.texts())[0] === text);
    },
  };
  let allNames = 0;
  for (const [step, expected] of Object.entries(record.steps)) {
    await (steps[step] ?? expect.unreachable())();
    await traffic.pass(record.restMs);
    const { "GET names": names = 0, ...sent } = traffic.take();
    allNames += names;
    const strays = Object.keys({ ...sent, ...expected }).filter((kind) => {
      const [least, most] = expected[kind] ?? [0, 0];
      return (sent[kind] ?? 0) < least || (sent[kind] ?? 0) > most;
    });
    expect.soft(strays, `When it ${step}, it sent ${JSON.stringify(sent)}`).toEqual([]);
  }
  expect(allNames).toBeGreaterThanOrEqual(record.names[0]);
  expect(allNames).toBeLessThanOrEqual(record.names[1]);
});

test("a hidden tab leaves the room for as long as it is hidden", async () => {
  const alice = await startConversation([BOB], (edits) => edits.post("Here"));
  const bob = await Person.arrive(BOB, alice.id);
  await expect.poll(() => alice.presence.count).toBe(1);
  await setHidden(bob, true);
  await expect.poll(() => alice.presence.count).toBe(0);
  await pause(record.restMs);
  expect(alice.presence.count).toBe(0);
  await setHidden(bob, false);
  await expect.poll(() => alice.presence.count).toBe(1);
});

test("what was read between two hidings does not count as unread", async () => {
  const alice = await startConversation([BOB], (edits) => edits.post("Here"));
  const api = await apiOf(BOB);
  const bob = await Person.arrive(BOB, alice.id);
  const row = bob.page.locator(`nav a[href="#/${alice.id}"]`);
  const readVersion = async () => (await api.entry(alice.id)).readVersion;
  await expect.poll(readVersion).toBe(alice.version);
  await setHidden(bob, true);
  alice.edit((edits) => edits.post("More"));
  await expect.poll(() => row.getAttribute("class")).toContain("unread");
  await setHidden(bob, false);
  await expect.poll(readVersion).toBe(alice.version);
  await pause(record.restMs);
  await bob.page.evaluate(() => (location.hash = "#/"));
  await bob.message(0).waitFor({ state: "detached" });
  await expect.poll(() => row.getAttribute("class")).not.toContain("unread");
});

test("typing in a conversation that is muted and archived costs one entry", async () => {
  const reader = await newAccount();
  const alice = await startConversation([reader], (edits) => edits.post("Noise"));
  await reaches(alice, reader);
  await (await apiOf(reader)).choose(alice.id, { muted: true, archived: true });
  const bob = await Person.arrive(reader);
  const traffic = await Traffic.of(bob.page);
  await bob.page.goto("/");
  await traffic.passUntil(() => bob.page.locator(".account .avatar.here").isVisible());
  await traffic.pass(record.restMs);
  traffic.take();
  await typeIn(alice, reader, traffic);
  await typeIn(alice, reader, traffic);
  await traffic.pass(record.restMs);
  expect(traffic.take()).toEqual({ "GET entry": 1 });
});

test("the open conversation's entry follows its text and title", async () => {
  const reader = await newAccount();
  const alice = await startConversation([reader], (edits) => edits.post("First"));
  await reaches(alice, reader);
  const later = await startConversation([reader], (edits) => edits.post("Later"));
  const bob = await Person.arrive(reader, alice.id);
  const top = bob.page.locator("nav a.entry").first();
  await expect.poll(() => top.getAttribute("href")).toBe(`#/${later.id}`);
  alice.edit((edits) => {
    edits.setAttribute("title", "Renamed");
    edits.post("Fresh words");
  });
  await expect.poll(() => top.innerText()).toMatch(/Renamed[^]*Fresh words/);
  later.edit((edits) => edits.post("Again"));
  await expect.poll(() => top.innerText()).toContain("Again");
});
