// What a deletion takes, where the browser or ProseMirror would take something else.
import { TextSelection } from "prosemirror-state";
import type { EditorView } from "prosemirror-view";
import { lineAttrs, schema } from "./schema";

/**
 * Call it before the selection is replaced. A middle click pastes before ProseMirror hears that it moved
 * the caret. And ProseMirror would take the start of a long line's segment for that of a line, and join none.
 */
export function settleSelection(view: EditorView): void {
  document.dispatchEvent(new Event("selectionchange"));
  const { tr, doc, selection } = view.state;
  const { from, to, $from } = selection;
  if ($from.parentOffset === 0 && lineAttrs($from.parent).continues && to > $from.end())
    view.dispatch(tr.setSelection(TextSelection.create(doc, from - 2, to)));
}

/** Browsers take a file or a reply's anchor for a part of the word beside it. */
export function deleteWordUpToAtom(view: EditorView, event: InputEvent): void {
  const [range] = event.getTargetRanges();
  const { tr, doc, selection } = view.state;
  if (!range || !selection.empty || !event.cancelable) return;
  const isBackward = event.inputType === "deleteWordBackward";
  const start = view.posAtDOM(range.startContainer, range.startOffset, -1);
  const end = view.posAtDOM(range.endContainer, range.endOffset, 1);
  const atoms: number[] = [];
  doc.nodesBetween(start, end, ({ type }, position) => {
    if (type === schema.nodes.file || type === schema.nodes.anchor) atoms.push(position);
  });
  const atom = atoms.at(isBackward ? -1 : 0);
  if (atom === undefined) return;
  const [from, to] = isBackward ? [atom + 1, selection.head] : [selection.head, atom];
  if (from >= to) return;
  event.preventDefault();
  view.dispatch(tr.delete(from, to).scrollIntoView());
}
