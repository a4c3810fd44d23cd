import { expect, test } from "vitest";
import {
  attributesOf,
  type Change,
  type Edits,
  type Message,
  type Op,
  UndoHistory,
} from "../../src/client";
import { Pair, typeAt } from "../support/documents";

function start(text: string) {
  const pair = new Pair(text);
  const history = new UndoHistory(pair.message);
  const theirText = () => pair.theirs.messages[0]?.text;
  return {
    pair,
    act: (change: (edits: Edits, message: Message) => void) =>
      history.record(pair.iDo(change).effects, false),
    undo: () => (pair.iDo((edits) => history.undo(edits)), theirText()),
    redo: () => (pair.iDo((edits) => history.redo(edits)), theirText()),
  };
}

test("undo removes only one's own text, and redo puts it back around the rest", () => {
  const { pair, act, undo, redo } = start("Note: ");
  expect(undo()).toBe("Note: ");
  act(typeAt(6, "the disk is full"));
  pair.theyDo(typeAt(10, "backup "));
  expect(undo()).toBe("Note: backup ");
  expect(redo()).toBe("Note: the backup disk is full");
  expect(undo()).toBe("Note: backup ");
});

test("undo reaches text that was deleted and restored in between", () => {
  const { act, undo } = start("");
  act(typeAt(0, "abc"));
  act((edits, message) => edits.delete(message, message.items.slice(1, 2)));
  expect(undo()).toBe("abc");
  expect(undo()).toBe("");
});

test("redo does not bring back what someone else deleted", () => {
  const { pair, act, undo, redo } = start("");
  act(typeAt(0, "abc"));
  pair.theyDo((edits, message) => edits.delete(message, message.items.slice(1, 2)));
  undo();
  expect(redo()).toBe("ac");
});

test("undoing a format keeps someone else's later one", () => {
  const { pair, act, undo } = start("ab");
  act((edits, message) =>
    edits.format(message, message.items.slice(), attributesOf({ link: "mine" })),
  );
  pair.theyDo((edits, message) =>
    edits.format(message, message.items.slice(1), attributesOf({ link: "theirs" })),
  );
  undo();
  expect(pair.message.items.slice().map((item) => item.attributes.get("link"))).toEqual([
    undefined,
    "theirs",
  ]);
});

function markOf({ id, items }: Message): Change {
  const ops: Op[] = [
    { kind: "edit", message: id, steps: [{ kind: "delete", keep: 0, count: items.size }] },
    { kind: "deleteMessage", id },
    { kind: "setAttribute", key: "erased", value: "" },
  ];
  return { author: "_server@a.example", writer: 9, number: 1, timeMs: 0, ops };
}

test("an erasure ends undo and redo, and later edits can be undone", () => {
  const { pair, act, undo, redo } = start("");
  act(typeAt(0, "hunter2"));
  act((edits, message) => edits.delete(message, message.items.slice(0, 3)));
  act(typeAt(0, "secret"));
  undo();
  for (const document of [pair.mine, pair.theirs]) document.applyRemote(markOf(pair.message));
  expect([redo(), undo()]).toEqual(["", ""]);
  act(typeAt(0, "new"));
  expect([undo(), redo()]).toEqual(["", "new"]);
});

test.each(["before", "after"])("undo is not carried past an erasure %s a refusal", (when) => {
  const pair = new Pair("hunter2");
  const history = new UndoHistory(pair.message);
  history.record(pair.iDo((edits, it) => edits.delete(it, it.items.slice())).effects, false);
  if (when === "before") pair.mine.applyRemote(markOf(pair.message));
  const rest = pair.mine.withoutUnsaved();
  if (when === "after") rest.applyRemote(markOf(pair.message));
  expect(history.carriedTo(rest.messages[0] ?? expect.unreachable()).canUndo).toBe(false);
});
