// Where typing goes on when a refusal brings deleted lines back.
import { expect, onTestFinished, test, vi } from "vitest";
import { FakeHost } from "../support/fake-host";
import { settle, Tab } from "../support/tab";

const BOB = "bob@b.example";

test.each(["Wipe db1", "Wipe d"])(
  "after Backspace as far as %j, the caret stays in that line",
  async (left) => {
    vi.useFakeTimers();
    onTestFinished(() => void vi.clearAllTimers().useRealTimers());
    const host = new FakeHost("Wipe db1\nKeep db2", [BOB]);
    const tab = new Tab(host, BOB);
    await settle(tab);
    tab.mayBeRefused = true;
    const { conversation, message } = tab;
    conversation.edit((edits) => edits.delete(message, message.items.slice(left.length)));
    tab.type("x", left.length);
    const caret = message.items.slice().at(-1);
    conversation.moveCursor({ message, anchor: caret, head: caret });
    for (const { writer } of conversation.unsavedDeltas) host.refused.add(writer);
    await settle(tab);
    const position = tab.message.items.visiblePositionAfter(conversation.interruptedAt?.head);
    expect([tab.message.text, position]).toEqual(["Wipe db1\nKeep db2", "Wipe db1".length]);
  },
);
