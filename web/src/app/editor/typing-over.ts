// The selections that Chromium cannot be left to replace.
import type { EditorState } from "prosemirror-state";
import type { EditorView } from "prosemirror-view";
import { schema } from "./schema";

/**
 * Over several lines, Chromium would merge their lists, and ProseMirror would read back only one of
 * the items. Beside an anchor, it would put the text on another line, or nowhere.
 */
export function typeOverSelection(view: EditorView, event: InputEvent): void {
  if (!event.data || !event.cancelable || !readsSelection(view)) return;
  const { state } = view;
  if (isWithinLine(state) && !touchesAnchor(state)) return;
  if (/[\r\n]/.test(event.data)) {
    // Its lines are the browser's to make.
    view.dispatch(state.tr.deleteSelection());
  } else {
    event.preventDefault();
    view.dispatch(state.tr.insertText(event.data).scrollIntoView());
  }
}

/**
 * Beside an anchor, a composition would go astray too. Over a link's end, Chromium would compose
 * inside the link, and be broken off when that is redrawn. ProseMirror itself clears several lines.
 */
export function clearForComposition(view: EditorView): void {
  if (!view.editable || !readsSelection(view)) return;
  const { state } = view;
  const { from, to } = state.selection;
  const hasLink = state.doc.rangeHasMark(from, to, schema.marks.link);
  if (isWithinLine(state) && (hasLink || touchesAnchor(state)))
    view.dispatch(state.tr.deleteSelection());
}

/** Whether something is selected, outside a composition. If so, the view's state now has it. */
function readsSelection(view: EditorView): boolean {
  if (view.composing || getSelection()?.isCollapsed) return false;
  document.dispatchEvent(new Event("selectionchange"));
  return true;
}

function isWithinLine({ selection: { $from, $to } }: EditorState): boolean {
  return $from.depth > 0 && $from.sameParent($to);
}

function touchesAnchor({ doc, selection: { from, to } }: EditorState): boolean {
  let isFound = false;
  doc.nodesBetween(from - 1, to + 1, ({ type }) => {
    isFound ||= type === schema.nodes.anchor;
  });
  return isFound;
}
