// Where typing goes on when a refusal brings deleted lines back, or a snapshot replaces the document.
import { expect, onTestFinished, test, vi } from "vitest";
import { Edits, LocalDocument } from "../../src/client";
import { placeInSnapshot } from "../../src/client/session/presence";
import { typeAt } from "../support/documents";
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

// Others have since typed what is in brackets, and deleted what is in braces.
test.each([
  "Plan: ze|END",
  "[New ]Plan: ze|END",
  "Plan: ze|END[ too]",
  "[ze ze ]Plan: ze|END[ ze]",
  "Plan: [big ]ze|E[-]ND",
  "Plan: ze|[theirs]END OF THE PLAN",
  "[New ]Plan: {ze}|END[!]",
  "{Plan: }[Idea: ]ze|END",
  "|[New ]Plan",
  "[New ]Plan|",
  "Plan|[ too]",
])("a caret keeps its place in a snapshot: %s", (story) => {
  const old = story.replace(/\[.*?\]|[{}]/g, "");
  const { document } = new FakeHost(old.replace("|", ""), [BOB]);
  const message = document.messages[0] ?? expect.unreachable();
  const caret = message.items.before(old.indexOf("|"));

  const later = LocalDocument.load(document.content());
  const theirs = later.messages[0] ?? expect.unreachable();
  const edits = new Edits(later, BOB);
  let [position, expected] = [0, 0];
  for (const [part] of story.matchAll(/\[.*?\]|\{.*?\}|./g)) {
    const text = part.slice(1, -1);
    if (part === "|") expected = position;
    else if (!text) position++;
    else if (part.startsWith("{"))
      edits.delete(theirs, theirs.items.slice(position, position + text.length));
    else {
      typeAt(position, text)(edits, theirs);
      position += text.length;
    }
  }
  later.confirm(edits.ops, 0);

  const snapshot = LocalDocument.load(later.content());
  const place = placeInSnapshot(snapshot, { message, anchor: caret, head: caret });
  expect(place?.message.items.visiblePositionAfter(place.head)).toBe(expected);
});
