// A refusal makes a new document, in which undo and typing go on from what is saved.
import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { joinWithPrevious } from "../../src/app/editor/commands";
import { FORMATS } from "../../src/app/editor/formats";
import { FakeHost } from "../support/fake-host";
import { settle, Tab } from "../support/tab";
import { backspace, exchange, keys, ViewlessEditor } from "../support/viewless-editor";

const [ANN, BOB] = ["ann@a.example", "bob@b.example"];

let host: FakeHost;
let ann: ViewlessEditor;
let bob: ViewlessEditor;

beforeEach(async () => {
  vi.useFakeTimers();
  host = new FakeHost("To do\nPay rent", [ANN, BOB]);
  const tabs = [new Tab(host, ANN), new Tab(host, BOB)] as const;
  await settle(...tabs);
  [ann, bob] = [new ViewlessEditor(tabs[0]), new ViewlessEditor(tabs[1])];
  bob.tab.mayBeRefused = true;
  bob.at("rent", "end").run(...keys(" now"));
  await exchange(bob, ann);
});

afterEach(() => {
  vi.clearAllTimers();
  vi.useRealTimers();
});

async function refuseBob(): Promise<void> {
  const { tab, history } = bob;
  const { message } = tab;
  for (const { writer } of tab.conversation.unsavedDeltas) host.refused.add(writer);
  await settle(tab);
  expect(tab.message).not.toBe(message);
  bob = new ViewlessEditor(tab, history.carriedTo(tab.message));
}

async function afterUndo(): Promise<string | undefined> {
  await exchange(bob.perform("undo"), ann);
  return ann.lines.at(-1);
}

test.each([
  ["a replacement", keys("Send")],
  ["a deletion", [backspace]],
  ["a style", [FORMATS.h1.command]],
])("the refused undos of %s and what came before it can be repeated", async (_edit, commands) => {
  await exchange(bob.at("Pay").run(...commands), ann);
  for (let refusals = 0; refusals < 2; refusals++) {
    bob.perform("undo").perform("undo").at("rent").run(backspace);
    await refuseBob();
  }
  expect([await afterUndo(), await afterUndo()]).toEqual(["Pay rent now", "Pay rent"]);
});

test("an undo that was saved is not made again", async () => {
  await exchange(bob.at("Pay").run(backspace).perform("undo"), ann);
  bob.at("rent").run(backspace);
  await refuseBob();
  expect(await afterUndo()).toBe("Pay rent");
});

test("a saved style can be undone after a later change of it is refused", async () => {
  await exchange(bob.at("Pay").run(FORMATS.h1.command), ann);
  bob.at("Pay").run(FORMATS.h2.command);
  await refuseBob();
  expect(await afterUndo()).toBe("Pay rent now");
});

test("undo finds words that someone deleted before a refusal and restored after it", async () => {
  await exchange(ann.at(" now").run(backspace), bob);
  bob.at("Pay").run(backspace);
  await refuseBob();
  bob.tab.cut();
  await exchange(ann.perform("undo"));
  for (const key of "!!!") await exchange(ann.at("do", "end").run(...keys(key)));
  await exchange(bob);
  expect(bob.lines.at(-1)).toBe("Pay rent now");
  expect(await afterUndo()).toBe("Pay rent");
});

test("the caret goes after the letters that a refused correction had backspaced", async () => {
  const { conversation, message } = bob.tab;
  bob.at("rent", "end").run(backspace);
  bob.tab.type("sx", "To do\nPay ren".length);
  const caret = message.items.slice().find(({ char }) => char === "x");
  conversation.moveCursor({ message, anchor: caret, head: caret });
  await refuseBob();
  const position = bob.tab.message.items.visiblePositionAfter(conversation.interruptedAt?.head);
  expect(bob.tab.message.text.slice(0, position)).toBe("To do\nPay rent");
});

test("the caret goes after a refused Backspace's letter, with nothing typed", async () => {
  const { conversation, message } = bob.tab;
  const caret = message.items.slice()["To do\nPay re".length];
  bob.at("rent", "end").run(backspace);
  conversation.moveCursor({ message, anchor: caret, head: caret });
  await refuseBob();
  const position = bob.tab.message.items.visiblePositionAfter(conversation.interruptedAt?.head);
  expect(bob.tab.message.text.slice(0, position)).toBe("To do\nPay rent");
});

test("the caret stays before a refused Delete's letter", async () => {
  const { conversation, message } = bob.tab;
  const caret = message.items.slice()["To do\nPay re".length];
  bob.at("ren", "end").run(({ tr, selection: { head } }, dispatch) => {
    dispatch?.(tr.delete(head, head + 1));
    return true;
  });
  conversation.moveCursor({ message, anchor: caret, head: caret });
  await refuseBob();
  const position = bob.tab.message.items.visiblePositionAfter(conversation.interruptedAt?.head);
  expect(bob.tab.message.text.slice(0, position)).toBe("To do\nPay ren");
});

test("the caret stays in its line when a line that was backspaced comes back", async () => {
  const { conversation, message } = bob.tab;
  const caret = message.items.slice()["To d".length];
  bob.at("Pay", "start").run(joinWithPrevious);
  conversation.moveCursor({ message, anchor: caret, head: caret });
  await refuseBob();
  expect(bob.tab.message.items.visiblePositionAfter(conversation.interruptedAt?.head)).toBe(
    "To do".length,
  );
});
