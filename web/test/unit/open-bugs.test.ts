// Known issues. Each test fails at its last line, and passes only while it does.
import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { UndoHistory } from "../../src/client";
import { typeAt } from "../support/documents";
import { FakeHost } from "../support/fake-host";
import { settle, Tab } from "../support/tab";

const ANN = "ann@a.example";
const BOB = "bob@b.example";

let host: FakeHost;
let ann: Tab;
let bob: Tab;

beforeEach(async () => {
  vi.useFakeTimers();
  host = new FakeHost("Start here", [ANN, BOB]);
  [ann, bob] = [new Tab(host, ANN), new Tab(host, BOB)];
  await settle(ann, bob);
});

afterEach(() => {
  vi.clearAllTimers();
  vi.useRealTimers();
});

/** Deletes a range, and returns its undo. */
function erase({ conversation, message }: Tab, from: number, to: number): () => void {
  const history = new UndoHistory(message);
  conversation.edit((edits) => {
    edits.delete(message, message.items.slice(from, to));
    history.record(edits.effects, false);
  });
  return () => void conversation.edit((edits) => history.undo(edits));
}

test.fails("text that two people deleted comes back once, also after a leap", async () => {
  const undos = [erase(ann, 5, 10), erase(bob, 5, 10)];
  for (const letter of "abc") ann.type(letter, 0);
  await settle(ann);
  while (bob.link.upload());
  bob.cut();
  await settle(ann, bob);
  for (const undo of undos) undo();
  await settle(ann, bob);
  expect(host.text).toBe("cbaStart here");
});

test.fails("undo reaches one's words that someone else deleted and restored", async () => {
  const history = new UndoHistory(bob.message);
  bob.conversation.edit((edits) => {
    typeAt(10, " now")(edits, bob.message);
    history.record(edits.effects, false);
  });
  await settle(ann, bob);
  erase(ann, 10, 14)();
  await settle(ann, bob);
  bob.conversation.edit((edits) => history.undo(edits));
  expect(bob.message.text).toBe("Start here");
});
