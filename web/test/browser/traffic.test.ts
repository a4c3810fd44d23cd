// `lattice bench --like-browsers` imitates the page. Both are held to one record of what they send.
import { fromBinary } from "@bufbuild/protobuf";
import { readFileSync } from "node:fs";
import { expect, test } from "vitest";
import { ENTRY_GAPS } from "../../src/app/account/inbox-pace";
import { MOST_FOLLOWED_PEOPLE } from "../../src/app/conversation/crowds";
import { MARK_GAPS } from "../../src/app/conversation/read-mark";
import { type Conversation, HttpApi } from "../../src/client";
import { ClientFrameSchema } from "../../src/client/generated/lattice/client_pb";
import { typeAt } from "../support/documents";
import { BOB, credentialsOf, homeOf, saved, startConversation } from "../support/federation";
import { Person } from "../support/person";

type Range = readonly [number, number];

const record = JSON.parse(
  readFileSync("../load/src/test/resources/page-traffic.json", "utf8"),
) as Record<"keys" | "keyGapMs" | "restMs", number> & {
  names: Range;
  steps: Record<string, Record<string, Range>>;
};

const apiOfBob = async () => new HttpApi(() => homeOf(BOB).urls, (await credentialsOf(BOB)).token);
const pause = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));

/** Counts the page's calls and messages by kind. `take` returns those since the last time. */
function listenTo({ page }: Person) {
  let counts: Record<string, number> = {};
  const count = (kind: string) => (counts[kind] = (counts[kind] ?? 0) + 1);
  page.on("request", (request) => {
    const { pathname, searchParams } = new URL(request.url());
    const kind = searchParams.has("parent") ? "replies" : pathname.split("/").at(-1);
    // Whether it needs a second list depends on what other tests have left in this inbox.
    if (pathname.startsWith("/v1/") && !searchParams.has("unread"))
      count(`${request.method()} ${kind}`);
  });
  page.on("websocket", (socket) =>
    socket.on("framesent", ({ payload }) => {
      for (const { kind } of fromBinary(ClientFrameSchema, Buffer.from(payload)).messages)
        count(kind.case === "cursors" && kind.value.cursors[0]?.read ? "mark" : String(kind.case));
    }),
  );
  return () => {
    const taken = counts;
    counts = {};
    return taken;
  };
}

async function typeIn(conversation: Conversation): Promise<void> {
  const message = conversation.document?.messages[0] ?? expect.unreachable();
  for (let key = 0; key < record.keys; key++) {
    conversation.edit((edits) => typeAt(message.items.length, "x")(edits, message));
    await pause(record.keyGapMs);
  }
  await saved(conversation);
}

function setHidden({ page }: Person, hidden: boolean): Promise<void> {
  return page.evaluate((value) => {
    Object.defineProperty(document, "hidden", { value, configurable: true });
    document.dispatchEvent(new Event("visibilitychange"));
  }, hidden);
}

test("the page keeps the paces of the record", () => {
  expect(record).toMatchObject({
    entryGaps: ENTRY_GAPS,
    markGaps: MARK_GAPS,
    mostFollowedPeople: MOST_FOLLOWED_PEOPLE,
  });
});

test("the page sends what the record says", async () => {
  const other = await startConversation([BOB], (edits) => edits.post("Elsewhere"));
  // A namesake would be asked whether it is a successor.
  const alice = await startConversation([BOB], (edits) => {
    edits.setAttribute("title", crypto.randomUUID());
    edits.post("Here");
  });
  await expect.poll(async () => (await (await apiOfBob()).entry(alice.id)).version).toBe(2);
  const bob = await Person.arrive(BOB);
  await bob.page.goto("/favicon.svg");
  await bob.page.addInitScript(() => {
    window.WebSocket = new Proxy(WebSocket, {
      construct(Socket, [url]: [string]) {
        const socket = new Socket(url);
        addEventListener("cut", () => socket.close(), { once: true });
        return socket;
      },
    });
  });
  const take = listenTo(bob);
  const steps: Record<string, () => Promise<unknown>> = {
    opens: () => bob.page.goto(`/#/${alice.id}`),
    reads: () => typeIn(alice),
    types: async () => {
      await bob.point(0, "Here");
      await bob.page.keyboard.type("y".repeat(record.keys), { delay: record.keyGapMs });
    },
    idles: () => pause(record.restMs),
    "hears of another": () => typeIn(other),
    reconnects: () => bob.page.evaluate(() => dispatchEvent(new Event("cut"))),
    "is hidden": () => setHidden(bob, true).then(() => typeIn(alice)),
    "stays hidden": () => pause(2 * record.restMs).then(() => typeIn(alice)),
    "is shown": () =>
      setHidden(bob, false).then(() =>
        expect.poll(() => bob.texts()).toEqual([alice.document?.messages[0]?.text]),
      ),
  };
  let allNames = 0;
  for (const [step, expected] of Object.entries(record.steps)) {
    await (steps[step] ?? expect.unreachable())();
    await pause(record.restMs);
    const { "GET names": names = 0, ...sent } = take();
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
  const api = await apiOfBob();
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
  const alice = await startConversation([BOB], (edits) => edits.post("Noise"));
  const api = await apiOfBob();
  await expect.poll(async () => (await api.entry(alice.id)).version).toBe(2);
  await api.choose(alice.id, { muted: true, archived: true });
  const bob = await Person.arrive(BOB);
  await pause(record.restMs);
  const take = listenTo(bob);
  await typeIn(alice);
  await typeIn(alice);
  await expect.poll(async () => (await api.entry(alice.id)).version).toBe(alice.version);
  await pause(record.restMs);
  expect(take()).toEqual({ "GET entry": 1 });
});

test("the open conversation's entry follows its text and title", async () => {
  const alice = await startConversation([BOB], (edits) => edits.post("First"));
  const later = await startConversation([BOB], (edits) => edits.post("Later"));
  const bob = await Person.arrive(BOB, alice.id);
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
