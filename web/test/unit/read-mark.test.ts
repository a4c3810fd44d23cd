import { expect, onTestFinished, test, vi } from "vitest";
import { ReadMark } from "../../src/app/conversation/read-mark";
import type { InboxNews } from "../../src/client";
import { LocalDocument } from "../../src/client/document/local-document";

const ID = "a.test/pad";

/** A reader at version 1. Its server drops a cursor's mark within a second of the last. */
async function watching() {
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers());
  const server = { read: 0, markedAt: -Infinity };
  const document = new LocalDocument();
  const conversation = {
    id: ID,
    document,
    access: "open" as const,
    markRead(version: number) {
      if (Date.now() - server.markedAt < 1000) return;
      server.markedAt = Date.now();
      server.read = version;
    },
  };
  const inbox = {
    keptUnread: new Set<string>(),
    markRead(_: string, version: number) {
      server.read = version;
      return Promise.resolve();
    },
  };
  const mark = new ReadMark(inbox, conversation, document);
  mark.watch();
  mark.raise(1);
  await vi.advanceTimersByTimeAsync(0);
  return { mark, server };
}

test.each(["stays", "leaves"])("a hurried mark is not lost if the reader %s", async (next) => {
  const { mark, server } = await watching();
  mark.raise(2);
  await vi.advanceTimersByTimeAsync(500);
  mark.raise(3);
  mark.hurry();
  await vi.advanceTimersByTimeAsync(400);
  mark.hear({ conversation: ID, read: true } as InboxNews);

  if (next === "leaves") await mark.stopWatching();
  else await vi.advanceTimersByTimeAsync(2000);

  expect(server.read).toBe(3);
});
