import { fromBinary, toBinary } from "@bufbuild/protobuf";
import { afterEach, beforeEach, expect, test, vi } from "vitest";
import {
  attributesOf,
  Client,
  type Conversation,
  type Edits,
  LimitError,
  type Refusal,
  typedText,
} from "../../src/client";
import { encodeOp } from "../../src/client/document/codec";
import {
  Closed_Cause,
  Goodbye_Cause,
  Status_State,
} from "../../src/client/generated/lattice/client_pb";
import { ContentSchema } from "../../src/client/generated/lattice/document_pb";
import { Pair, typeAt } from "../support/documents";
import { FakeNode } from "../support/fake-node";

const ID = "host.example/talk";
const ME = "ann@a.example";
const NODES = ["https://one.example", "https://two.example", "https://three.example"];

const STORED = { conversation: ID, writer: 1, number: 1 };

let sockets: FakeNode[];
let refusals: Refusal[];
let client: Client;
let conversation: Conversation;
let content: Uint8Array;

const tick = (ms = 0) => vi.advanceTimersByTimeAsync(ms);
const node = () => sockets.at(-1) ?? expect.unreachable();
const message = () => conversation.document?.messages[0] ?? expect.unreachable();
const answer = (number: number) => ({
  conversation: ID,
  writer: node().deltas.at(-1)?.writer,
  number: BigInt(number),
});

async function snapshot(): Promise<void> {
  await tick();
  node().answerFences();
  node().tell({
    case: "snapshot",
    value: { conversation: ID, version: 1n, hash: Uint8Array.of(1), content },
  });
}

async function type(text: string): Promise<void> {
  for (const char of text)
    conversation.edit((edits) => typeAt(message().items.length, char)(edits, message()));
  await tick();
}

async function reconnect(): Promise<void> {
  await tick();
  node().accept(NODES);
  await tick();
}

function start(answers?: (node: string) => Promise<boolean>): void {
  client = new Client({
    address: ME,
    token: "ann.secret",
    nodes: NODES.slice(0, 1),
    answers,
    openSocket: (url) => {
      sockets.push(new FakeNode(url));
      return node();
    },
  });
}

beforeEach(async () => {
  vi.useFakeTimers();
  const pair = new Pair(">");
  pair.iDo((edits) => edits.setParticipant(ME, "editor"));
  content = pair.mine.content();
  sockets = [];
  refusals = [];
  start();
  client.refusals.subscribe((refusal) => refusals.push(refusal));
  conversation = client.open(ID);
  await reconnect();
  await snapshot();
});

afterEach(() => {
  client.close();
  vi.useRealTimers();
});

test("sends each delta without waiting, and tells where the last one is", async () => {
  await type("abc");
  expect(node().deltas.map((delta) => delta.number)).toEqual([1n, 2n, 3n]);
  node().tell({ case: "held", value: answer(2) });
  expect(conversation.saveState).toBe("device");
  node().tell({ case: "held", value: answer(3) });
  expect(conversation.saveState).toBe("held");
  node().tell({ case: "saved", value: answer(3) });
  expect(conversation.saveState).toBe("saved");
});

test("after a lost acknowledgement, resumes on another node and resends unchanged", async () => {
  await type("abc");
  const first = node();
  first.close();
  await type("def");
  await reconnect();
  expect(node().url).toBe("wss://two.example/v1/socket");
  expect(node().opens).toMatchObject([{ version: 1n, hash: Uint8Array.of(1) }]);
  expect(node().submissions).toHaveLength(6);
  expect(node().submissions.slice(0, 3)).toEqual(first.submissions);
});

test("an acknowledgement that overtakes earlier versions leaves the marks alone", async () => {
  await type("a");
  node().tell({ case: "saved", value: answer(1) });
  const steps = [{ keep: 1, kind: "insert", text: "X", attributes: new Map() }] as const;
  const ops = [encodeOp({ kind: "edit", message: message().id, steps })];
  node().tell({
    case: "update",
    value: {
      conversation: ID,
      version: 2n,
      changes: [{ author: "bob@b.example", writer: 9n, ops }],
    },
  });
  expect(message().text).toBe(">aX");
});

test("leaves a silent node, and backs off only after trying them all", async () => {
  await tick(3001);
  expect(node().url).toContain("two.example");
  node().close();
  await tick();
  expect(node().url).toContain("three.example");
  node().close();
  await tick();
  expect(sockets).toHaveLength(3);
  await tick(250);
  expect(node().url).toContain("one.example");
});

test("ends new conversations' names as the welcome asks", () => {
  node().tell({ case: "welcome", value: { silenceMs: 3000, nameSuffix: "-k3" } });
  expect(client.create().id).toMatch(/^a\.example\/[0-9a-f]{24}-k3$/);
});

test("moves to a spare socket when the node leaves typing unanswered", async () => {
  const first = node();
  first.tell({ case: "welcome", value: { silenceMs: 3000, answerMs: 600 } });
  await type("a");
  await tick(599);
  expect(sockets).toHaveLength(1);
  await tick(1);
  expect(client.state).toBe("connected");
  await reconnect();
  expect(first.closed).toBe(true);
  expect(node().url).toContain("two.example");
  expect(node().submissions).toEqual(first.submissions);
});

test("a spare that is turned away goes on to the next node", async () => {
  node().heartbeat(600);
  await tick(600);
  node().close();
  await reconnect();
  expect(client.nodes[0]).toBe("https://three.example");
  expect(sockets.map((socket) => socket.closed)).toEqual([true, true, false]);
});

test("stays with an overdue node that speaks first, and then allows it longer", async () => {
  const first = node();
  first.heartbeat(600);
  await tick(600);
  first.heartbeat(600);
  expect(sockets.map((socket) => socket.closed)).toEqual([false, true]);
  await tick(1199);
  expect(sockets).toHaveLength(2);
  await tick(1);
  expect(sockets).toHaveLength(3);
});

test("moves when its node asks, and uses that node until the other is open", async () => {
  const first = node();
  first.heartbeat(0, NODES[2]);
  first.heartbeat(0);
  expect(sockets.map((socket) => socket.closed)).toEqual([false, false]);
  node().accept(NODES);
  await tick(1);
  expect(sockets.map((socket) => socket.closed)).toEqual([true, false]);
  expect(node().url).toContain(new URL(NODES[2] ?? "").host);
  expect(client.state).toBe("connected");
});

test("stays if the node that it is asked to move to is down, or unknown", () => {
  node().heartbeat(0, "https://elsewhere.example");
  expect(sockets).toHaveLength(1);
  node().heartbeat(0, NODES[1]);
  node().close();
  expect(sockets.map((socket) => socket.closed)).toEqual([false, true]);
  expect(client.state).toBe("connected");
});

test("lets busier clients reconnect first, until the user types", async () => {
  for (let i = 0; i < 30; i++) {
    await tick(2000);
    node().heartbeat(0);
  }
  node().close();
  await tick(249);
  expect(sockets).toHaveLength(1);
  await type("a");
  expect(sockets).toHaveLength(2);
});

test("gives way for longer when its node had a crowd", async () => {
  for (let i = 0; i < 30; i++) {
    await tick(2000);
    node().heartbeat(10_000);
  }
  node().close();
  await tick(1124);
  expect(sockets).toHaveLength(1);
  await tick(1126);
  expect(sockets).toHaveLength(2);
});

/** Returns the socket in use. The latest is then the standby. */
function standBy(): FakeNode {
  const first = node();
  first.heartbeat(0, "", NODES[2]);
  node().open();
  first.heartbeat(0, "", NODES[1]);
  expect(node().received.map((kind) => kind.case)).toEqual(["standby"]);
  return first;
}

test.each([
  ["its node fails", (first: FakeNode) => first.close()],
  ["its node asks", (first: FakeNode) => first.heartbeat(0, NODES[2])],
  ["the standby's node calls", () => node().heartbeat(0, NODES[2])],
])("changes to its standby without dialling when %s", async (_, happen) => {
  happen(standBy());
  await type("a");
  await tick(1);
  node().welcome(NODES);
  expect(sockets.map((socket) => socket.closed)).toEqual([true, false]);
  expect(node().received[1]?.case).toBe("hello");
  expect(node().opens).toHaveLength(1);
  expect(node().deltas).toHaveLength(1);
  expect(client.state).toBe("connected");
});

test("replaces a lost standby when it is next invited, and closes it with the client", () => {
  const first = standBy();
  node().close();
  expect(client.state).toBe("connected");
  first.heartbeat(0, "", NODES[1]);
  client.close();
  expect(sockets.map((socket) => socket.closed)).toEqual([true, true, true]);
});

test("does not doubt a node that promises no more than its silence", async () => {
  node().tell({ case: "welcome", value: { silenceMs: 3000, answerMs: 600, nodes: NODES } });
  node().heartbeat(3000);
  await type("a");
  await tick(2900);
  expect(sockets).toHaveLength(1);
});

test("gives a node that promised little twice that before it is silent", async () => {
  const first = node();
  first.heartbeat(10_000);
  await tick(19_999);
  expect(first.closed).toBe(false);
  await tick(1);
  expect(first.closed).toBe(true);
});

test("waits longer each time for a snapshot that is slow to arrive", async () => {
  client.open("host.example/large");
  await tick(3001);
  node().accept(NODES);
  await tick(5900);
  expect(sockets).toHaveLength(2);
  await tick(200);
  expect(sockets).toHaveLength(3);
});

test("finds each silent death as soon as the first, though large frames come in time", async () => {
  const waitsMs: number[] = [];
  for (let death = 0; death < 8; death++) {
    for (let beat = 0; beat < 5; beat++) {
      node().heartbeat(3000);
      await tick(1500);
      node().tell({ case: "inboxChanged", value: "x".repeat(5000) });
    }
    node().heartbeat(3000);
    const [dead, diedAt] = [node(), performance.now()];
    while (node() === dead) await tick(100);
    waitsMs.push(performance.now() - diedAt);
    await reconnect();
    node().tell({ case: "resumed", value: { conversation: ID, version: 1n } });
  }
  expect(Math.max(...waitsMs)).toBeLessThan(6500);
});

test("backs off from sockets that are dropped just after their welcome", async () => {
  for (const startAt = performance.now(); performance.now() - startAt < 15_000; await tick(20)) {
    if (node().closed) continue;
    node().accept(NODES);
    node().close();
  }
  expect(sockets.length).toBeLessThan(15);
});

test("after a refusal, keeps the text and carries on as a new writer", async () => {
  await type("ok lost wordz");
  conversation.edit((edits) => edits.delete(message(), message().items.slice(13)));
  await type("s");
  const old = answer(4);
  node().tell({ case: "refused", value: { ...old, reason: "No." } });
  // The saved edits never come back, as in a conversation that is paused.
  node().heartbeat(10_000);
  await tick(10_000);
  expect(refusals).toMatchObject([{ text: "lost words", reason: "No." }]);
  expect(conversation.canEdit).toBe(false);
  await snapshot();
  await type("x");
  expect(message().text).toBe(">x");
  expect(node().deltas.at(-1)?.number).toBe(1n);
  expect(node().deltas.at(-1)?.writer).not.toBe(old.writer);
});

test("keystrokes gather for as long as the server asks, up to 700 ms", async () => {
  const sent = () => node().deltas.map(({ number, ops }) => `${number}:${ops.length}`);
  await type("a");
  node().tell({ case: "held", value: { ...answer(1), gatherMs: 5000 } });
  await type("bcd");
  await tick(699);
  expect(sent()).toEqual(["1:1"]);
  expect(conversation.saveState).toBe("device");
  await tick(1);
  expect(sent()).toEqual(["1:1", "2:3"]);
  await tick(700);
  await type("ef");
  expect(sent()).toEqual(["1:1", "2:3", "3:1"]);
  await tick(700);
  node().tell({ case: "saved", value: answer(4) });
  await type("gh");
  expect(sent()).toEqual(["1:1", "2:3", "3:1", "4:1", "5:1", "6:1"]);
});

test("what is typed after a ban is not gathered into its delta, which the banned are sent", async () => {
  await type("a");
  node().tell({ case: "held", value: { ...answer(1), gatherMs: 500 } });
  await tick();
  conversation.edit((edits) => edits.setAttribute("!ban.eve@a.example", "1"));
  await type("bc");
  await tick(1000);
  expect(node().deltas.map(({ ops }) => ops.map(({ kind }) => kind.case)[0])).toEqual([
    "edit",
    "setAttribute",
    "edit",
  ]);
});

test("a server that asks for gathering and answers nothing is sent ever less", async () => {
  await type("a");
  node().tell({ case: "held", value: { ...answer(1), gatherMs: 100 } });
  for (let key = 0; key < 20; key++) {
    node().heartbeat(600);
    await type("b");
    await tick(100);
  }
  expect(node().deltas).toHaveLength(7);
});

test("a node that asks for gathering is allowed as much longer", async () => {
  await type("a");
  node().tell({ case: "held", value: { ...answer(1), gatherMs: 5000 } });
  node().heartbeat(600);
  await tick(1299);
  expect(sockets).toHaveLength(1);
  await tick(1);
  expect(sockets).toHaveLength(2);
});

test("an earlier writer's typing is shown until it is saved", async () => {
  await type("abc");
  client.release(conversation);
  conversation = client.open(ID);
  expect(conversation.earlierTyping()).toBe("abc");
  node().tell({ case: "saved", value: answer(1) });
  expect(conversation.earlierTyping()).toBe("bc");
  node().tell({ case: "saved", value: answer(3) });
  expect(conversation.earlierTyping()).toBe("");
});

test("takes as many participants at once as a conversation may have", () => {
  const pair = new Pair("");
  pair.iDo((edits) => {
    for (let i = 0; i < 50_000; i++) edits.setParticipant(`u${i}@a.example`, "reader");
  });
  expect([pair.mine.participants.size, pair.theirs.participants.size]).toEqual([50_000, 50_000]);
});

test("waits when deferred, then sends the rest in order", async () => {
  await type("ab");
  node().tell({ case: "deferred", value: { ...answer(2), retryMs: 500, reason: "Busy." } });
  await type("c");
  expect(conversation.deferral).toBe("Busy.");
  await tick(500);
  expect(node().deltas.map((delta) => delta.number)).toEqual([1n, 2n, 2n, 3n]);
});

test("resends from the lowest number that was deferred", async () => {
  await type("abc");
  for (const number of [3, 2])
    node().tell({ case: "deferred", value: { ...answer(number), retryMs: 500 } });
  await tick(500);
  expect(node().deltas.map((delta) => delta.number)).toEqual([1n, 2n, 3n, 2n, 3n]);
});

test("an edit that is deferred is no longer held", async () => {
  await type("a");
  node().tell({ case: "held", value: answer(1) });
  node().tell({ case: "deferred", value: answer(1) });
  expect(conversation.saveState).toBe("device");
});

test("sends Hello, however many conversations it has to open", async () => {
  node().close();
  for (let i = 0; i < 1900; i++) client.open(`host.example/${"x".repeat(120)}${i}`);
  await type("x".repeat(3000));
  node().open();
  await tick();
  expect(node().received[0]?.case).toBe("hello");
  expect(node().frames[0]).toBeLessThan(8 << 10);
});

test("finds the delta that the server calls malformed, and gives up nothing else", async () => {
  const rejected = async () => {
    node().tell({ case: "goodbye", value: { cause: Goodbye_Cause.BAD_REQUEST } });
    await tick(4000);
    await reconnect();
  };
  const sent = () => node().deltas.map(({ writer, number }) => ({ writer, number }));
  const save = async () => {
    node().tell({ case: "saved", value: { conversation: ID, ...sent().at(-1) } });
    await tick();
  };
  await type("+odd");
  const other = client.create();
  for (const text of ["Good", "Good too"]) other.edit((edits) => edits.post(text));
  await tick();
  await rejected();
  await save();
  await save();
  expect(sent().map(({ number }) => number)).toEqual([1n, 1n, 2n]);
  expect(refusals).toEqual([]);
  const innocent = sent()[1]?.writer;
  await rejected();
  expect(refusals).toMatchObject([{ conversation: ID, text: "odd" }]);
  expect(sent()).toEqual([2n, 3n].map((number) => ({ writer: innocent, number })));
});

test("a refused edit is not called saved until the program has dismissed the refusal", async () => {
  await type("a");
  node().tell({ case: "refused", value: { ...answer(1), reason: "No." } });
  await snapshot();
  await type("b");
  node().tell({ case: "saved", value: answer(1) });
  expect([conversation.saveState, conversation.refusal?.text]).toEqual(["refused", "a"]);
  client.dismissRefusal(ID);
  expect(conversation.saveState).toBe("saved");
});

test("a client with no listener for refusals does not say saved after one", async () => {
  client.close();
  start();
  client.create();
  await reconnect();
  node().tell({ case: "refused", value: answer(1) });
  expect(client.saveState).toBe("refused");
});

test("a refusal tells all that it undid", async () => {
  conversation.edit((edits) => edits.setParticipant("typo@a.example", "editor"));
  conversation.edit((edits) => edits.removeParticipant("gina@a.example"));
  conversation.edit((edits) => edits.deleteMessage(message()));
  await tick();
  node().tell({ case: "refused", value: answer(1) });
  expect(refusals[0]?.undone.map(({ kind }) => kind)).toEqual([
    "setParticipant",
    "removeParticipant",
    "edit",
    "deleteMessage",
  ]);
});

test("refused text keeps addresses, strikes and list marks, with or without its document", async () => {
  conversation.edit((edits) => {
    const { items } = edits.post("100 80, see this\none\ntwo\ndone");
    const posted = edits.document.messages[1] ?? expect.unreachable();
    const format = (from: number, to: number, attributes: Record<string, string>) =>
      edits.format(posted, items.slice(from, to), attributesOf(attributes));
    format(0, 3, { strike: "1" });
    format(12, 16, { link: "https://a.example/7" });
    format(16, 17, { line: "number", start: "4" });
    format(20, 21, { line: "number" });
    format(24, 25, { line: "check", checked: "1" });
    edits.format(message(), message().items.slice(), attributesOf({ link: "https://a.example/8" }));
  });
  await tick();
  const stored = node().submissions.map((bytes) => ({ ...STORED, bytes }));
  node().tell({ case: "refused", value: answer(1) });
  const text =
    "~~100~~ 80, see this (https://a.example/7)\n4. one\n5. two\n[x] done\n\nhttps://a.example/8";
  expect([refusals[0]?.text, typedText(stored)]).toEqual([text, text]);
});

test("refused text lacks a letter that was deleted after someone else's change", async () => {
  await type("wordz");
  const changes = [{ author: "bob@b.example", writer: 9n }];
  node().tell({ case: "update", value: { conversation: ID, version: 2n, changes } });
  conversation.edit((edits) => edits.delete(message(), message().items.slice(5)));
  await type("s");
  node().tell({ case: "refused", value: answer(1) });
  expect(refusals).toMatchObject([{ text: "words", undone: [] }]);
});

test("takes keys at once after a refusal, without all that was refused", async () => {
  await type("a");
  conversation.edit((edits) => {
    edits.format(message(), message().items.slice(), attributesOf({ bold: "1" }));
    edits.deleteMessage(message());
    edits.post("More");
    edits.removeParticipant(ME);
  });
  await tick();
  node().tell({ case: "refused", value: answer(1) });
  expect(conversation.document?.content()).toEqual(content);
  await type("b");
  expect([message().text, node().deltas.at(-1)?.number]).toEqual([">b", 1n]);
});

test("takes keys after a refusal that overtakes the writer's saved edits", async () => {
  await type("ab");
  node().tell({ case: "refused", value: answer(2) });
  await type("c");
  const changes = [{ ...answer(1), author: ME }];
  node().tell({ case: "update", value: { conversation: ID, version: 2n, changes } });
  expect(refusals).toMatchObject([{ text: "bc" }]);
  await type("d");
  expect([message().text, node().deltas.at(-1)?.number]).toEqual([">ad", 1n]);
});

test("a refusal that waits for saved edits is told when its conversation is released", async () => {
  await type("ab");
  node().tell({ case: "refused", value: answer(2) });
  client.release(conversation);
  expect(refusals).toMatchObject([{ text: "b" }]);
});

const span = (attributes: Record<string, string>) => [
  { text: "x", attributes: attributesOf(attributes) },
];
const keys = (count: number, value: string) =>
  Object.fromEntries(Array.from({ length: count }, (_, i) => [`k${i}`, value]));

test.each<[string, (edits: Edits) => unknown]>([
  ["an address in capitals", (edits) => edits.setParticipant("Bob@b.example", "editor")],
  ["the removal of no address", (edits) => edits.removeParticipant("bob")],
  ["a key with a space", (edits) => edits.setAttribute("a b", "1")],
  ["an inserted attribute with no value", (e) => e.insert(message(), undefined, span({ a: "" }))],
  ["65 attributes", (edits) => edits.insert(message(), undefined, span(keys(65, "1")))],
  [
    "more attributes than fit a delta",
    (edits) => edits.insert(message(), undefined, span(keys(40, "x".repeat(8000)))),
  ],
  ["a post with half a surrogate pair", (edits) => edits.post("\ud83d")],
  ["a reply to no message's id", (edits) => edits.post("x", 0.5)],
  ["a message of another document", (e) => e.insert(new Pair("x").message, undefined, span({}))],
  ["an item of another message", (e) => e.delete(message(), new Pair("x").message.items.slice())],
])("throws for %s, and changes nothing", async (_name, change) => {
  expect(() => conversation.edit(change)).toThrow();
  await tick();
  expect([conversation.document?.content(), node().submissions]).toEqual([content, []]);
});

test("an item that is named twice is changed once", async () => {
  const twice = [...message().items.slice(), ...message().items.slice()];
  conversation.edit((edits) => edits.delete(message(), twice));
  await tick();
  expect(node().deltas[0]?.ops).toEqual([
    encodeOp({
      kind: "edit",
      message: message().id,
      steps: [{ keep: 0, kind: "delete", count: 1 }],
    }),
  ]);
});

test("takes no edits once their call has returned, or the conversation is released", () => {
  const kept = conversation.edit((edits) => edits);
  expect(() => kept.post("late")).toThrow();
  const released = conversation;
  client.release(released);
  expect(() => released.edit((edits) => edits.post("late"))).toThrow();
  conversation = client.open(ID);
  client.release(released);
  expect(client.open(ID)).toBe(conversation);
});

test("a Closed or a Status for an earlier Open is not taken for the latest one's", async () => {
  client.release(conversation);
  conversation = client.open(ID);
  node().tell({ case: "status", value: { conversation: ID, state: Status_State.STOPPED } });
  node().tell({ case: "closed", value: { conversation: ID, cause: Closed_Cause.TOO_MANY } });
  await snapshot();
  expect([conversation.access, conversation.host.state]).toEqual(["open", "live"]);
});

test("a removal stands while the conversation is asked for again, until it opens", async () => {
  node().tell({ case: "closed", value: { conversation: ID, cause: Closed_Cause.REMOVED } });
  conversation.reopen();
  expect([conversation.access, conversation.isRemoved]).toEqual(["loading", true]);
  await snapshot();
  expect([conversation.access, conversation.isRemoved]).toEqual(["open", false]);
});

test("does not call an unreachable host live just because it has asked again", async () => {
  node().tell({
    case: "status",
    value: { conversation: ID, state: Status_State.HOST_UNREACHABLE },
  });
  node().close();
  await reconnect();
  expect(conversation.host.state).toBe("unreachable");
  node().tell({ case: "resumed", value: { conversation: ID, version: 1n } });
  expect(conversation.host.state).toBe("live");
});

test("opens a conversation only once its stored deltas have created it", async () => {
  const { id } = client.create();
  await tick();
  const [bytes = expect.unreachable()] = node().submissions;
  client.close();
  start();
  client.resend([{ ...STORED, conversation: id, bytes }]);
  client.open(id);
  await reconnect();
  expect(node().opens).toEqual([]);
  node().tell({ case: "saved", value: { conversation: id, writer: 1n, number: 1n } });
  await tick();
  expect(node().opens).toMatchObject([{ conversation: id }]);
});

test("in the end, allows a large frame as long as it takes", async () => {
  const lasted: number[] = [];
  while ((lasted.at(-1) ?? 0) < 100 && lasted.length < 10) {
    const count = sockets.length;
    node().heartbeat(600);
    let seconds = 0;
    for (; sockets.length === count; seconds++) await tick(1000);
    lasted.push(seconds);
    await reconnect();
  }
  expect(lasted.at(-1)).toBeGreaterThanOrEqual(100);
});

test("sends Hello ahead of a paste, and does not doubt a node that is still being sent one", async () => {
  conversation.edit((edits) => edits.post("x".repeat(400_000)));
  node().close();
  await reconnect();
  expect(node().frames[0]).toBeLessThan(1000);
  node().tell({ case: "welcome", value: { silenceMs: 3000, answerMs: 600 } });
  await type("a");
  await tick(2000);
  expect(sockets).toHaveLength(2);
});

test("dials a node that answers a plain request, however late", async () => {
  client.close();
  start(() => new Promise((resolve) => setTimeout(resolve, 9000, true)));
  node().close();
  const dialled = sockets.length;
  await tick(9500);
  expect(sockets).toHaveLength(dialled + 1);
  await reconnect();
  node().heartbeat(10_000);
  await tick(9000);
  expect([client.state, sockets.length]).toEqual(["connected", dialled + 1]);
});

test("never learns a plain address from a node that it reached over TLS", () => {
  node().welcome(["http://four.example"]);
  expect(client.nodes).toEqual(NODES);
});

test("stops reconnecting when the token is no good", async () => {
  node().tell({ case: "goodbye", value: { cause: Goodbye_Cause.UNAUTHORIZED } });
  await tick(60_000);
  expect([client.state, sockets.length]).toEqual(["unauthorized", 1]);
});

test("never applies an update that skips a version", async () => {
  node().tell({ case: "update", value: { conversation: ID, version: 3n, changes: [{}] } });
  await tick();
  expect([conversation.access, conversation.version]).toEqual(["open", 1]);
  expect(node().opens[1]).toMatchObject({ version: 1n, hash: Uint8Array.of(1) });
});

test("loads afresh after a change that it cannot apply", () => {
  node().tell({
    case: "update",
    value: { conversation: ID, version: 2n, changes: [{ ops: [{}] }] },
  });
  expect([conversation.access, conversation.version]).toEqual(["loading", 1]);
});

test("splits a large paste into deltas that the host takes", async () => {
  conversation.edit((edits) => typeAt(1, "😀".repeat(200_000))(edits, message()));
  await tick();
  expect(node().submissions.length).toBeGreaterThan(3);
  expect(Math.max(...node().submissions.map((bytes) => bytes.length))).toBeLessThan(256 << 10);
});

test.each([
  ["half a surrogate pair", "\ud83d"],
  ["more than a message holds", "x".repeat(4_000_000)],
])("refuses %s and changes nothing", async (_name, text) => {
  expect(() => conversation.edit((edits) => typeAt(1, text)(edits, message()))).toThrow(LimitError);
  await tick();
  expect([message().text, node().submissions]).toEqual([">", []]);
});

test("forgets someone whose cursor is not repeated", async () => {
  const cursors = [{ author: "bob@b.example", writer: 9n, message: BigInt(message().id), head: 1 }];
  node().tell({ case: "cursors", value: { conversation: ID, cursors } });
  expect(conversation.presence.peers[0]?.place?.head?.char).toBe(">");
  await tick(13_000);
  expect(conversation.presence.peers).toEqual([]);
});

const bobsCursor = { author: "bob@b.example", writer: 9n };
const cursorsSent = () => node().received.filter((kind) => kind.case === "cursors").length;

async function stay(ms: number): Promise<void> {
  for (let left = ms; left > 0; left -= 1000) {
    node().heartbeat(3000);
    await tick(1000);
  }
}

test("after the whole list, cursors are neither repeated nor dropped, until the socket is", async () => {
  await tick();
  const value = { conversation: ID, cursors: [bobsCursor], others: 41, whole: true };
  node().tell({ case: "cursors", value });
  const before = cursorsSent();
  await stay(60_000);
  expect(cursorsSent()).toBe(before);
  expect(conversation.presence.count).toBe(41);
  node().close();
  await tick(13_000);
  expect(conversation.presence.count).toBe(0);
});

test("cursors are repeated again if a copy of 0.5.0 takes over", async () => {
  node().tell({ case: "cursors", value: { conversation: ID, others: 0, whole: true } });
  await stay(6000);
  const before = cursorsSent();
  node().tell({ case: "cursors", value: { conversation: ID, cursors: [bobsCursor] } });
  await stay(14_000);
  expect(cursorsSent()).toBe(before + 3);
  expect(conversation.presence.peers).toEqual([]);
});

test("a paused conversation is not open on any socket, until it is edited", async () => {
  conversation.pause();
  await tick();
  expect(node().received).toContainEqual({ case: "close", value: ID });
  node().close();
  await reconnect();
  await stay(10_000);
  expect(node().received.map((kind) => kind.case)).toEqual(["hello"]);
  await type("a");
  expect(node().opens).toMatchObject([{ conversation: ID, version: 1n }]);
  conversation.pause();
  await tick();
  expect(node().received).not.toContainEqual({ case: "close", value: ID });
});

test("a leap brings missed text, saves what it holds and keeps the rest unsaved", async () => {
  await type("ab");
  node().close();
  await reconnect();
  expect(node().opens.at(-1)?.writer).toBe(node().deltas[0]?.writer);
  const edited: number[] = [];
  conversation.othersEdits.subscribe((id) => edited.push(id));

  node().tell({
    case: "leap",
    value: {
      conversation: ID,
      after: 1n,
      version: 500n,
      hash: Uint8Array.of(2),
      content: contentWith(">aXY"),
      number: 1n,
      unseen: [{ message: BigInt(message().id), counts: [2, 2] }],
    },
  });

  expect([message().text, conversation.version]).toEqual([">abXY", 500]);
  expect(edited).toEqual([message().id]);
  node().close();
  await reconnect();
  expect(node().deltas.map((delta) => delta.number)).toEqual([2n]);
});

test("a leap that does not fit is answered with a reload", async () => {
  await type("a");
  node().close();
  await reconnect();
  const value = { conversation: ID, after: 1n, version: 500n, content: contentWith(">XY") };
  node().tell({ case: "leap", value });
  expect([conversation.access, conversation.version]).toEqual(["loading", 1]);
});

function contentWith(text: string): Uint8Array {
  const changed = fromBinary(ContentSchema, content);
  for (const run of changed.messages.flatMap(({ runs }) => runs)) run.text = text;
  return toBinary(ContentSchema, changed);
}

test("a large backlog waits for the welcome, since a node keeps only 1 MiB before it", async () => {
  for (let i = 0; i < 12; i++) {
    conversation.edit((edits) => typeAt(1, "x".repeat(100_000))(edits, message()));
    await tick();
  }
  const backlog = node().submissions;
  node().close();
  await tick(1000);

  node().open();
  await tick();
  expect(node().submissions.length).toBeGreaterThan(0);
  expect(node().submissions.reduce((sum, delta) => sum + delta.length, 0)).toBeLessThan(1 << 20);

  node().welcome(NODES);
  await tick();
  expect(node().submissions.map((delta) => delta.length)).toEqual(backlog.map((d) => d.length));
});
