import { afterEach, beforeEach, expect, test, vi } from "vitest";
import type { Session } from "../../src/app/account/session";
import { followEntry } from "../../src/app/conversation/own-entry";
import { FakeHost } from "../support/fake-host";
import { settle, Tab } from "../support/tab";

const [ANN, BOB] = ["ann@host.example", "bob@host.example"];

beforeEach(() => void vi.useFakeTimers());
afterEach(() => void vi.useRealTimers());

test("a deletion loads the open conversation's entry again, and typing does not", async () => {
  const host = new FakeHost("Use hunter2", [ANN, BOB]);
  const [ann, bob] = [new Tab(host, ANN), new Tab(host, BOB)];
  await settle(ann, bob);
  const inbox = { advance: vi.fn(), reload: vi.fn() };
  const parts = { inbox, inboxPace: { follow: () => vi.fn() }, held: { noteChange: vi.fn() } };
  followEntry(parts as unknown as Session, bob.conversation);
  const deliver = async () => {
    await settle(ann);
    // A change without a time is loaded in any case.
    host.changes.forEach((change, i) => (host.changes[i] = { ...change, timeMs: 1 }));
    await settle(bob);
    await vi.advanceTimersByTimeAsync(2000);
  };

  ann.conversation.edit((edits) => edits.delete(ann.message, ann.message.items.slice(4)));
  await deliver();
  expect(inbox.reload).toHaveBeenCalledTimes(1);

  ann.type("the vault");
  await deliver();
  expect(inbox.reload).toHaveBeenCalledTimes(1);
  expect(inbox.advance.mock.lastCall?.[1]).toMatchObject({ snippet: "Use the vault" });
});
