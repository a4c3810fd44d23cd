import { fromBinary } from "@bufbuild/protobuf";
import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { DeltaSchema } from "../../src/client/generated/lattice/document_pb";
import { FakeHost } from "../support/fake-host";
import { settle, Tab } from "../support/tab";

const ANN = "ann@a.example";
const BOB = "bob@b.example";
const CAROL = "carol@c.example";

let host: FakeHost;
let ann: Tab;
let bob: Tab;

beforeEach(async () => {
  vi.useFakeTimers();
  host = new FakeHost("Start", [ANN, BOB, CAROL]);
  [ann, bob] = [new Tab(host, ANN), new Tab(host, BOB)];
  await settle(ann, bob);
});

afterEach(() => {
  vi.clearAllTimers();
  vi.useRealTimers();
});

async function removeCarolUnseen(): Promise<void> {
  bob.mayBeRefused = true;
  ann.conversation.edit((edits) => edits.removeParticipant(CAROL));
  await settle(ann);
}

test("a role change that crosses a removal does not add that person again, but an invitation does", async () => {
  await removeCarolUnseen();
  bob.conversation.edit((edits) => edits.setParticipant(CAROL, "reader"));
  await settle(ann, bob);
  expect(host.document.participants.has(CAROL)).toBe(false);
  expect(bob.conversation.refusal?.undone).toMatchObject([{ address: CAROL }]);
  bob.conversation.edit((edits) => edits.setParticipant(CAROL, "reader"));
  await settle(ann, bob);
  expect(host.document.participants.get(CAROL)).toBe("reader");
});

test("the refusal of `changeRole` takes no typing with it", async () => {
  await removeCarolUnseen();
  bob.type(" one");
  bob.conversation.changeRole(CAROL, "reader");
  bob.type(" two");
  await settle(ann, bob);
  expect([host.document.participants.has(CAROL), host.text]).toEqual([false, "Start one two"]);
  expect(bob.conversation.saveState).toBe("refused");
});

test("a stored role change waits in the next client, whose own change and typing follow it", async () => {
  bob.cut();
  bob.type(" one");
  bob.conversation.changeRole(CAROL, "reader");
  const next = new Tab(host, BOB);
  await settle(next);
  next.adopt(bob.close());
  expect([...next.conversation.waitingRoles]).toEqual([[CAROL, "reader"]]);
  next.conversation.changeRole(CAROL, "owner");
  next.type(" two");
  await settle(next);
  expect([host.document.participants.get(CAROL), host.text]).toEqual(["owner", "Start one two"]);
  expect(new Set(host.changes.map(({ writer }) => writer)).size).toBe(2);
  expect(next.conversation.waitingRoles.size).toBe(0);
});

test("after a reconnect, a role change is sent ahead of the removal that followed it", async () => {
  bob.cut();
  bob.type(" one");
  bob.conversation.changeRole(CAROL, "reader");
  bob.conversation.edit((edits) => edits.removeParticipant(CAROL));
  await settle(bob);
  expect([host.document.participants.has(CAROL), bob.conversation.saveState]).toEqual([
    false,
    "saved",
  ]);
});

test.each([
  ["first", 1],
  ["last", -1],
])("an invitation stands over an earlier role change that the host takes %s", (_, order) => {
  bob.conversation.changeRole(CAROL, "owner");
  bob.conversation.edit((edits) => {
    edits.removeParticipant(CAROL);
    edits.setParticipant(CAROL, "reader");
  });
  const stored = bob.stored.toSorted((a, b) => order * (Number(!a.roleOf) - Number(!b.roleOf)));
  for (const { bytes } of stored) host.order(bytes);
  expect(host.document.participants.get(CAROL)).toBe("reader");
});

test("a role change goes behind the unsaved invitation of that person", () => {
  bob.conversation.edit((edits) => edits.setParticipant("dave@d.example", "editor"));
  bob.conversation.changeRole("dave@d.example", "reader");
  expect(bob.stored.map(({ number }) => number)).toEqual([1, 2]);
});

test("a role change and its mark are never split between deltas", () => {
  const addresses = Array.from({ length: 20_000 }, (_, i) => `u${i}@a.example`);
  bob.conversation.edit((edits) => {
    for (const role of ["editor", "reader"] as const)
      for (const address of addresses) edits.setParticipant(address, role);
  });
  const lastOps = bob.stored.map(({ bytes }) => fromBinary(DeltaSchema, bytes).ops.at(-1));
  expect(new Set(lastOps.map((op) => op?.kind.case))).toEqual(new Set(["setParticipant"]));
});
