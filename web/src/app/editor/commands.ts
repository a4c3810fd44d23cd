import { toggleMark } from "prosemirror-commands";
import { Fragment, type MarkType, type Node } from "prosemirror-model";
import { type Command, type EditorState, TextSelection, type Transaction } from "prosemirror-state";
import { AddMarkStep, RemoveMarkStep } from "prosemirror-transform";
import {
  isHeading,
  isList,
  lineAfter,
  type LineAttrs,
  lineAttrs,
  type LineStyle,
  MAX_INDENT,
  PLAIN_LINE,
  schema,
  type TextStyle,
} from "./schema";

/** Marks a transaction that replaces lines by the same text in other styles. */
export const RESTYLES = "restyles";

function selectedLines({ doc, selection }: EditorState): { node: Node; position: number }[] {
  const lines: { node: Node; position: number }[] = [];
  doc.nodesBetween(selection.from, selection.to, (node, position) => {
    const isOnlyTouched =
      !selection.empty && selection.to === position + 1 && !lineAttrs(node).continues;
    if (!isOnlyTouched) lines.push({ node, position });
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
    tr.replaceWith(from, from + changed.size, changed).setMeta(RESTYLES, true);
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
    : state.doc.rangeHasMark(from, to, type) && !hasWordsWithout(state, type);
}

function hasWordsWithout({ doc, selection: { from, to } }: EditorState, type: MarkType): boolean {
  let isFound = false;
  doc.nodesBetween(from, to, ({ text = "", marks }, position) => {
    isFound ||=
      !type.isInSet(marks) && /\S/.test(text.slice(Math.max(0, from - position), to - position));
    return !isFound;
  });
  return isFound;
}

/** At the end of a line there is no character to move past. */
export const leaveInlineCode: Command = (state, dispatch) => {
  const { empty, $from } = state.selection;
  if (!empty || $from.pos < $from.end() || !hasTextStyle(state, "code")) return false;
  dispatch?.(state.tr.removeStoredMark(schema.marks.code));
  return true;
};

export function toggleTextStyle(style: TextStyle): Command {
  const type = schema.marks[style];
  return (state, dispatch) => {
    const { tr, selection } = state;
    const { from, to, $from, $to } = selection;
    if ($from.sameParent($to) && $from.depth > 0)
      return toggleMark(type, null, { removeWhenPresent: false })(state, dispatch);
    // That would take a step for each line, and each step a pass over all of them.
    const MarkStep = hasTextStyle(state, style) ? RemoveMarkStep : AddMarkStep;
    dispatch?.(tr.step(new MarkStep(from, to, type.create())).scrollIntoView());
    return true;
  };
}

export function toggleLineStyle(style: LineStyle): Command {
  return (state, dispatch) => {
    const line = hasLineStyle(state, style) ? "" : style;
    const change = ({ line: had, indent }: LineAttrs) =>
      had === line ? {} : { line, checked: false, start: null, indent: isList(line) ? indent : 0 };
    return changeLines(change)(state, dispatch);
  };
}

export function indentBy(levels: number): Command {
  return changeLines(({ indent: had }) => {
    const indent = Math.min(Math.max(had + levels, 0), MAX_INDENT);
    return indent === had ? {} : { indent, start: null };
  });
}

/** Tab indents only in lists, and only where it can, so that it still leaves the editor. */
export function indentListBy(levels: number): Command {
  return (state, dispatch) => {
    const { line, indent } = lineAttrs(state.selection.$from.parent);
    const fits = indent + levels >= 0 && indent + levels <= MAX_INDENT;
    return isList(line) && fits && indentBy(levels)(state, dispatch);
  };
}

/** Ticks are cleared only if every selected item has one. */
export const toggleChecked: Command = (state, dispatch) => {
  const checked = selectedLines(state).some(({ node }) => !lineAttrs(node).checked);
  return hasLineStyle(state, "check") && changeLines(() => ({ checked }))(state, dispatch);
};

/** Takes a line one step back towards a plain paragraph. */
const unwrapLine = changeLines(({ indent, line }) =>
  indent > 0 && line !== "code"
    ? { indent: indent - 1, start: null }
    : { line: "", indent: 0, checked: false, start: null },
);

const isBlankCode = (node: Node | null) =>
  node?.content.size === 0 && lineAttrs(node).line === "code";

/** Enter on a blank line leaves a list or a quote. Code has blank lines, so there it takes two. */
const leaveBlock: Command = (state, dispatch) => {
  const { empty, $from } = state.selection;
  const { line } = lineAttrs($from.parent);
  if (!empty || !line || $from.parent.content.size > 0) return false;
  if (line !== "code") return unwrapLine(state, dispatch);
  const index = $from.index(0);
  const next = state.doc.maybeChild(index + 1);
  if (!isBlankCode(state.doc.maybeChild(index - 1)) || (next && lineAttrs(next).line === "code"))
    return false;
  const tr = setLine(state.tr, $from.before(), PLAIN_LINE);
  dispatch?.(tr.delete($from.before() - 2, $from.before()).scrollIntoView());
  return true;
};

export const splitLine: Command = (state, dispatch) => {
  if (leaveBlock(state, dispatch)) return true;
  const tr = state.tr.deleteSelection();
  if (tr.selection.$from.depth === 0) tr.setSelection(TextSelection.atStart(tr.doc));
  const { $from } = tr.selection;
  const attrs = lineAttrs($from.parent);
  const atEnd = $from.parentOffset === $from.parent.content.size;
  // A later plain line splits as usual, since a marker above it would cut into typing there.
  const keepsMarker = Boolean(attrs.line) || $from.index(0) === 0;
  if (keepsMarker && !attrs.continues && $from.parentOffset === 0 && !atEnd) {
    // The text keeps its own marker, with its tick and whatever others are doing to it.
    setLine(tr, $from.before(), { start: null });
    tr.insert(
      $from.before(),
      schema.nodes.line.create({ ...lineAfter(attrs), start: attrs.start }),
    );
  } else {
    const after = atEnd ? lineAfter(attrs) : { ...lineAfter(attrs), line: attrs.line };
    tr.split($from.pos, 1, [{ type: schema.nodes.line, attrs: after }]);
  }
  dispatch?.(tr.scrollIntoView());
  return true;
};

/** Backspace at the start of a line. */
export const joinWithPrevious: Command = (state, dispatch) => {
  const { empty, $from } = state.selection;
  if (!empty || $from.parentOffset > 0) return false;
  const { line, indent, continues } = lineAttrs($from.parent);
  const previous = $from.index(0) > 0 ? state.doc.child($from.index(0) - 1) : undefined;
  const isPlain = (node: Node) => node.hasMarkup(schema.nodes.line, PLAIN_LINE);
  const keepsStyle = isHeading(line) || (isPlain($from.parent) && previous && isPlain(previous));
  if (keepsStyle && !continues && previous?.content.size === 0) {
    dispatch?.(state.tr.delete($from.before() - 2, $from.before()).scrollIntoView());
    return true;
  }
  const insideCode = line === "code" && previous && lineAttrs(previous).line === "code";
  if (!continues && !insideCode && (line || indent > 0)) return unwrapLine(state, dispatch);
  // What parts two segments is the character that ends the first.
  const isPair = /[\udc00-\udfff]$/.test(previous?.lastChild?.text ?? "");
  const from = $from.pos - 2 - (continues ? 1 + Number(isPair) : 0);
  if (previous) dispatch?.(state.tr.delete(from, $from.pos).scrollIntoView());
  return true;
};

/** Delete at the end of a line. */
export const joinWithNext: Command = (state, dispatch) => {
  const { empty, $from } = state.selection;
  if (!empty || $from.parentOffset < $from.parent.content.size) return false;
  const next = state.doc.maybeChild($from.indexAfter(0));
  if (!next) return true;
  if ($from.parent.content.size === 0 && !lineAttrs(next).continues) {
    // The blank line goes, so the next one stays what it was.
    dispatch?.(state.tr.delete($from.before(), $from.after()).scrollIntoView());
    return true;
  }
  const [first = ""] = lineAttrs(next).continues
    ? next.textBetween(0, next.content.size, null, " ")
    : "";
  dispatch?.(state.tr.delete($from.pos, $from.pos + 2 + first.length).scrollIntoView());
  return true;
};
