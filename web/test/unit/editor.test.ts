import { deleteSelection, selectAll } from "prosemirror-commands";
import { type Command, EditorState, TextSelection } from "prosemirror-state";
import { expect, test } from "vitest";
import * as commands from "../../src/app/editor/commands";
import { FORMATS } from "../../src/app/editor/formats";
import { setLink } from "../../src/app/editor/link-commands";
import { isSafeLink, linkFromInput } from "../../src/app/editor/links";
import { replaceLines } from "../../src/app/editor/line-ranges";
import { LocalEdits } from "../../src/app/editor/local-edits";
import { Projection } from "../../src/app/editor/projection";
import { lineAttrs, schema } from "../../src/app/editor/schema";
import { attributesOf, type Message } from "../../src/client";
import { Pair, randomFrom, typeAt } from "../support/documents";

const docOf = (projection: Projection) => schema.nodes.doc.create(null, projection.rebuild());
const shownTo = (message: Message | undefined) => message && docOf(new Projection(message, false));

/** An editor without a view. */
class Editor {
  readonly projection: Projection;
  state: EditorState;

  constructor(readonly pair: Pair) {
    this.projection = new Projection(pair.message, false);
    this.state = EditorState.create({ doc: docOf(this.projection) });
  }

  /** Selects between the items at two indexes. */
  select(from: number, to = from): this {
    const at = (index: number) =>
      this.projection.positionAfter(this.projection.leftOf(index + 1)) ?? 1;
    return this.run(
      ({ tr }, dispatch) => (
        dispatch?.(tr.setSelection(TextSelection.create(tr.doc, at(from), at(to)))),
        true
      ),
    );
  }

  refresh(from: number, to: number): void {
    const { tr } = this.state;
    replaceLines(tr, [from, to], this.projection.rebuild(from, to));
    this.state = this.state.apply(tr);
  }

  run(command: Command): this {
    command(this.state, (tr) => {
      this.pair.iDo((edits, message) => new LocalEdits(edits, message, this.projection).apply(tr));
      this.state = this.state.apply(tr);
    });
    return this;
  }
}

function type(text: string): Command {
  return (state, dispatch) => (dispatch?.(state.tr.insertText(text)), true);
}

/** Drops a piece of the message, lines and all, at the selection or before the first line. */
function pasteFrom(from: number, to: number, atStart: boolean): Command {
  return ({ tr, doc, selection }, dispatch) => {
    const slice = doc.slice(Math.min(selection.from, from), Math.min(selection.to, to));
    const splitsPair = !slice.content.textBetween(0, slice.content.size).isWellFormed();
    if (!splitsPair)
      dispatch?.(
        atStart ? tr.insert(0, doc.child(doc.childCount - 1)) : tr.replaceSelection(slice),
      );
    return true;
  };
}

test("whatever a person does, others see the same lines", () => {
  for (let seed = 1; seed <= 300; seed++) {
    const random = randomFrom(seed * 7919);
    const editor = new Editor(new Pair("one 😀 two"));
    const choices = (): Command[] => [
      ...["a", "bc ", "😁", "👨‍👩‍👧"].map(type),
      ...Object.values(FORMATS).map((format) => format.command),
      ...[
        commands.splitLine,
        commands.joinWithPrevious,
        commands.joinWithNext,
        deleteSelection,
      ].flatMap((it) => [it, it, it]),
      commands.toggleChecked,
      setLink("https://example.org/"),
      pasteFrom(random(5), 5 + random(20), random(3) === 0),
    ];
    for (let step = 0; step < 40; step++) {
      const count = editor.projection.indexAt(Infinity);
      const from = random(count);
      if (random(15) === 0) editor.run(selectAll);
      else editor.select(from, random(2) ? from : random(count));
      editor.run(choices()[random(choices().length)] ?? selectAll);
      expect(
        shownTo(editor.pair.theirs.messages[0])?.toJSON(),
        `seed ${seed}, step ${step}`,
      ).toEqual(editor.state.doc.toJSON());
    }
  }
});

test("typing into a view that is behind lands beside what the person saw", () => {
  const editor = new Editor(new Pair("ab")).select(1);
  editor.pair.theyDo(typeAt(0, "first\n"));
  editor.run(type("X"));
  expect(editor.pair.theirs.messages[0]?.text).toBe("first\naXb");
});

test("a view that is refreshed a few lines at a time stays true to its items", () => {
  for (let seed = 1; seed <= 12; seed++) {
    const random = randomFrom(seed * 104_729);
    const editor = new Editor(new Pair(`one\ntwo\n${"word ".repeat(2000)}\nthree\nfour`));
    const { projection, pair } = editor;
    for (let step = 0; step < 40; step++) {
      const at =
        [random(12), random(pair.message.items.length), pair.message.items.length - random(12)][
          random(3)
        ] ?? 0;
      pair.theyDo(
        random(2)
          ? typeAt(at, ["\n", "xy "][random(2)] ?? "")
          : (edits, message) => edits.delete(message, message.items.slice(at, at + 3)),
      );
      const from = random(editor.state.doc.childCount);
      editor.refresh(from, Math.min(from + 1 + random(3), editor.state.doc.childCount));
      editor
        .select(random(projection.indexAt(Infinity)))
        .run([type("Z"), commands.splitLine, commands.joinWithPrevious][random(3)] ?? selectAll);
      const items = projection.slice(0, Infinity);
      expect(new Set(items).size).toBe(items.length);
      expect(items.map((item) => item.char).join("")).toBe(
        editor.state.doc.children.map((line) => `\n${line.textContent}`).join(""),
      );
    }
    editor.refresh(0, editor.state.doc.childCount);
    expect(editor.state.doc.textContent).toBe(pair.theirs.messages[0]?.text.replaceAll("\n", ""));
  }
});

test("an edit that splits a surrogate pair replaces the whole emoji", () => {
  const editor = new Editor(new Pair("😀"));
  editor.run(({ tr }, dispatch) => (dispatch?.(tr.insertText("\ude01\ud83d", 2)), true));
  expect(editor.pair.theirs.messages[0]?.text).toBe("😁😀");
});

test("half a pair, or a marker typed as text, never reaches the message", () => {
  const editor = new Editor(new Pair("")).run(type("a\ufffc\ud83db")).run(type("c"));
  expect(editor.pair.theirs.messages[0]?.text).toBe("abc");
});

test("a very long line is shown in segments that leave no trace", () => {
  const text = "word ".repeat(3000);
  const editor = new Editor(new Pair(text));
  expect(editor.state.doc.childCount).toBeGreaterThan(5);
  editor.select(editor.state.doc.child(0).content.size).run(type("X")).run(FORMATS.quote.command);
  expect(editor.pair.message.text).toBe(`\n${text.slice(0, 2000)}X${text.slice(2000)}`);
  expect(shownTo(editor.pair.message)?.children.every((line) => line.attrs.line === "quote")).toBe(
    true,
  );
});

test("so is one without spaces, and keys at a segment's edge delete one character", () => {
  const text = "漢字😀".repeat(4000);
  const editor = new Editor(new Pair(text));
  expect(editor.state.doc.childCount).toBeGreaterThan(3);
  const chars = [...text];
  const edge = [...editor.state.doc.child(0).textContent].length;
  editor.select(edge).run(commands.joinWithPrevious);
  expect(editor.pair.message.text).toBe(chars.toSpliced(edge - 1, 1).join(""));
});

test.each([FORMATS.bold, FORMATS.bullet])(
  "$label takes one step for any number of lines",
  ({ command }) => {
    const editor = new Editor(new Pair("line\n".repeat(2000))).run(selectAll);
    const before = editor.state.doc;
    for (const changes of [true, false]) {
      command(editor.state, (tr) => expect(tr.steps).toHaveLength(1));
      editor.run(command);
      expect(editor.state.doc.eq(before)).toBe(!changes);
      expect(shownTo(editor.pair.theirs.messages[0])?.eq(editor.state.doc)).toBe(true);
    }
  },
);

test.each([
  [2, ["h2", ""]],
  [3, ["h2", "h2"]],
])("a selection of %i characters styles no line that it only touches", (length, styles) => {
  const { state } = new Editor(new Pair("a\nb")).select(0, length).run(FORMATS.h2.command);
  expect(state.doc.children.map((node) => lineAttrs(node).line)).toEqual(styles);
});

test("items in any order are placed as they are one by one", () => {
  const { items } = new Pair("x".repeat(3000)).message;
  const some = [...items.slice(200, 900), ...items.slice(0, 600).reverse(), ...items.slice(2990)];
  expect(items.placed(some).map(({ position }) => position)).toEqual(
    some.map((item) => items.positionAfter(item) - 1),
  );
});

test("an anchor that names no reply is copied without the empty value that a host rejects", () => {
  const editor = new Editor(new Pair("\ufffc"));
  editor.run(({ tr, doc }, dispatch) => (dispatch?.(tr.insert(2, doc.slice(1, 2).content)), true));
  expect(editor.pair.message.runs).toEqual([
    { deleted: 0, text: "\ufffc\ufffc", attributes: new Map() },
  ]);
});

test("attributes that are unknown or unsafe are not shown, and survive editing", () => {
  const pair = new Pair("ab");
  pair.theyDo((edits, message) =>
    edits.format(
      message,
      message.items.slice(),
      attributesOf({ link: "javascript:void 0", colour: "red" }),
    ),
  );
  const editor = new Editor(pair).run(selectAll).run(FORMATS.bold.command);
  expect(editor.state.doc.toString()).toBe('doc(line(bold("ab")))');
  expect(pair.message.items.slice()[0]?.attributes.get("colour")).toBe("red");
});

test("links are limited to safe schemes", () => {
  expect(
    ["javascript:x", " jAva\nscript:x", "data:text/html,x", "//example.org", "file:///x"].filter(
      isSafeLink,
    ),
  ).toEqual([]);
  expect(
    ["example.org/a", "db1:8080/x", "ann@example.org", "javascript:x"].map(linkFromInput),
  ).toEqual(["https://example.org/a", "https://db1:8080/x", "mailto:ann@example.org", undefined]);
});
