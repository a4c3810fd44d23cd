import { toggleMark } from "prosemirror-commands";
import { Fragment, type Node } from "prosemirror-model";
import { type Command, type EditorState, TextSelection, type Transaction } from "prosemirror-state";
import { AddMarkStep, RemoveMarkStep } from "prosemirror-transform";
import {
  hrefOf,
  type LineAttrs,
  lineAttrs,
  type LineStyle,
  MAX_INDENT,
  PLAIN_LINE,
  schema,
  type TextStyle,
} from "./schema";

const LISTS: readonly LineStyle[] = ["bullet", "number", "check"];

export interface LinkRange {
  readonly from: number;
  readonly to: number;
  readonly href: string;
}

function selectedLines({ doc, selection }: EditorState): { node: Node; position: number }[] {
  const lines: { node: Node; position: number }[] = [];
  doc.nodesBetween(selection.from, selection.to, (node, position) => {
    lines.push({ node, position });
    return false;
  });
  return lines;
}

export function setLine(tr: Transaction, position: number, attrs: Partial<LineAttrs>): Transaction {
  for (const [key, value] of Object.entries(attrs)) tr.setNodeAttribute(position, key, value);
  return tr;
}

function changeLines(change: (attrs: LineAttrs) => Partial<LineAttrs>): Command {
  return (state, dispatch) => {
    const { tr, selection } = state;
    const lines = selectedLines(state);
    const from = lines[0]?.position ?? 0;
    const changed = Fragment.from(
      lines.map(({ node }) =>
        node.type.create({ ...node.attrs, ...change(lineAttrs(node)) }, node.content),
      ),
    );
    // One step, because each costs a pass over all the message's lines.
    tr.replaceWith(from, from + changed.size, changed);
    dispatch?.(tr.setSelection(selection.getBookmark().resolve(tr.doc)).scrollIntoView());
    return true;
  };
}

export function hasLineStyle(state: EditorState, style: LineStyle): boolean {
  return selectedLines(state).every(({ node }) => lineAttrs(node).line === style);
}

export function hasTextStyle(state: EditorState, style: TextStyle): boolean {
  const { empty, from, to, $from } = state.selection;
  const type = schema.marks[style];
  return empty
    ? type.isInSet(state.storedMarks ?? $from.marks()) !== undefined
    : state.doc.rangeHasMark(from, to, type);
}

export function toggleTextStyle(style: TextStyle): Command {
  const type = schema.marks[style];
  return (state, dispatch) => {
    const { tr, selection } = state;
    const { from, to, $from, $to } = selection;
    if ($from.sameParent($to) && $from.depth > 0) return toggleMark(type)(state, dispatch);
    // That would take a step for each line, and each step a pass over all of them.
    const MarkStep = hasTextStyle(state, style) ? RemoveMarkStep : AddMarkStep;
    dispatch?.(tr.step(new MarkStep(from, to, type.create())).scrollIntoView());
    return true;
  };
}

export function toggleLineStyle(style: LineStyle): Command {
  return (state, dispatch) => {
    const line = hasLineStyle(state, style) ? "" : style;
    const change = ({ indent }: LineAttrs) => ({
      line,
      checked: false,
      indent: LISTS.includes(line) ? indent : 0,
    });
    return changeLines(change)(state, dispatch);
  };
}

export function indentBy(levels: number): Command {
  return changeLines(({ indent }) => ({
    indent: Math.min(Math.max(indent + levels, 0), MAX_INDENT),
  }));
}

/** Tab indents only in lists, and only where it can, so that it still leaves the editor. */
export function indentListBy(levels: number): Command {
  return (state, dispatch) => {
    const { line, indent } = lineAttrs(state.selection.$from.parent);
    const fits = indent + levels >= 0 && indent + levels <= MAX_INDENT;
    return LISTS.includes(line) && fits && indentBy(levels)(state, dispatch);
  };
}

export const toggleChecked: Command = (state, dispatch) =>
  hasLineStyle(state, "check") &&
  changeLines(({ checked }) => ({ checked: !checked }))(state, dispatch);

/** Takes a line one step back towards a plain paragraph. */
const unwrapLine = changeLines(({ indent, line }) =>
  indent > 0 && line !== "code" ? { indent: indent - 1 } : { line: "", indent: 0, checked: false },
);

export const splitLine: Command = (state, dispatch) => {
  const tr = state.tr.deleteSelection();
  const { $from } = tr.selection;
  if ($from.depth === 0) tr.setSelection(TextSelection.atStart(tr.doc));
  const { parent, parentOffset, pos } = tr.selection.$from;
  const attrs = lineAttrs(parent);
  const next = tr.doc.maybeChild(tr.selection.$from.indexAfter(0));
  const insideCode = attrs.line === "code" && next && lineAttrs(next).line === "code";
  if (attrs.line && parent.content.size === 0 && !insideCode && !tr.docChanged) {
    return unwrapLine(state, dispatch);
  }
  const endsHeading = attrs.line.startsWith("h") && parentOffset === parent.content.size;
  const after = endsHeading ? PLAIN_LINE : { ...attrs, checked: false, continues: false };
  dispatch?.(tr.split(pos, 1, [{ type: schema.nodes.line, attrs: after }]).scrollIntoView());
  return true;
};

/** Backspace at the start of a line. */
export const joinWithPrevious: Command = (state, dispatch) => {
  const { empty, $from } = state.selection;
  if (!empty || $from.parentOffset > 0) return false;
  const { line, indent, continues } = lineAttrs($from.parent);
  const previous = $from.index(0) > 0 ? state.doc.child($from.index(0) - 1) : undefined;
  const insideCode = line === "code" && previous && lineAttrs(previous).line === "code";
  if (!continues && !insideCode && (line || indent > 0)) return unwrapLine(state, dispatch);
  // What parts two segments is the character that ends the first.
  const from = $from.pos - (continues ? 3 : 2);
  if (previous) dispatch?.(state.tr.delete(from, $from.pos).scrollIntoView());
  return true;
};

/** Delete at the end of a line. */
export const joinWithNext: Command = (state, dispatch) => {
  const { empty, $from } = state.selection;
  if (!empty || $from.parentOffset < $from.parent.content.size) return false;
  const next = state.doc.maybeChild($from.indexAfter(0));
  if (!next) return true;
  const [first = ""] = lineAttrs(next).continues ? next.textContent : "";
  dispatch?.(state.tr.delete($from.pos, $from.pos + 2 + first.length).scrollIntoView());
  return true;
};

/** The whole link that the selection starts in. */
export function linkAtSelection({ selection: { $from } }: EditorState): LinkRange | undefined {
  const links: LinkRange[] = [];
  $from.parent.forEach((node, offset) => {
    const mark = schema.marks.link.isInSet(node.marks);
    if (!mark) return;
    const href = hrefOf(mark);
    const start = $from.start() + offset;
    const joined =
      links.at(-1)?.to === start && links.at(-1)?.href === href ? links.pop() : undefined;
    links.push({ from: joined?.from ?? start, to: start + node.nodeSize, href });
  });
  return links.find(({ from, to }) => from <= $from.pos && $from.pos < to);
}

/** Links the selection, or inserts the address. Without an address, unlinks. */
export function setLink(href: string | undefined): Command {
  return (state, dispatch) => {
    const { tr, selection } = state;
    const { from, to } = (selection.empty ? linkAtSelection(state) : undefined) ?? selection;
    const mark = href === undefined ? undefined : schema.marks.link.create({ href });
    if (!mark) tr.removeMark(from, to, schema.marks.link);
    else if (from < to) tr.addMark(from, to, mark);
    else tr.replaceSelectionWith(schema.text(hrefOf(mark), [mark]), false);
    dispatch?.(tr.scrollIntoView());
    return true;
  };
}
