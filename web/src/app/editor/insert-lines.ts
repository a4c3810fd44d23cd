import { Fragment, type Node, Slice } from "prosemirror-model";
import { TextSelection, type Transaction } from "prosemirror-state";
import { ReplaceStep } from "prosemirror-transform";
import { setLine } from "./commands";
import { isList, lineAfter, type LineAttrs, lineAttrs } from "./schema";

/** Inserts lines at the caret. Words that were there keep their line's style, and its tick. */
export function insertLines(tr: Transaction, lines: readonly Node[]): void {
  if (tr.selection.$from.depth === 0) tr.setSelection(TextSelection.atStart(tr.doc));
  const { $from } = tr.selection;
  const [first, last] = [lines[0], lines.at(-1)];
  if (!first || !last) return;
  const here = lineAttrs($from.parent);
  const isBlank = $from.parent.content.size === 0;
  const all = Fragment.from(lines);
  if (lines.length > 1 && $from.parentOffset === 0 && !isBlank && !here.continues) {
    // Whole lines go above, so that this line keeps its marker.
    const above = lines.slice(0, -1);
    const [, second = first] = lines;
    if (!lineAttrs(first).line && lineAttrs(second).line === here.line)
      above[0] = first.type.create({ ...second.attrs, checked: false, start: null }, first.content);
    tr.insert($from.pos, last.content).insert($from.before(), above);
  } else {
    if (isBlank && takesStyle(here, lineAttrs(first), lines.length))
      setLine(tr, $from.before(), lineAttrs(first));
    const splitsWords = lines.length > 1 && $from.pos < $from.end() && !lineAttrs(last).line;
    const rest = last.type.create({ ...lineAfter(here), line: here.line }, last.content);
    const content = splitsWords ? all.replaceChild(lines.length - 1, rest) : all;
    tr.step(new ReplaceStep($from.pos, $from.pos, new Slice(content, 1, 1)));
  }
  tr.setSelection(TextSelection.create(tr.doc, $from.pos + all.size - 2));
}

/** A blank line that someone has styled stays so for words from a heading or a paragraph. */
function takesStyle(blank: LineAttrs, pasted: LineAttrs, lineCount: number): boolean {
  if (!blank.line) return pasted.line !== "" || pasted.indent > 0;
  if (lineCount > 1) return pasted.line !== "";
  return pasted.line === "check" || (isList(pasted.line) && !isList(blank.line));
}
