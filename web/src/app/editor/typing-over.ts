// The typing that cannot be left to Chromium.
import type { EditorState } from "prosemirror-state";
import type { EditorView } from "prosemirror-view";
import { insertPlainText } from "./pasting";
import { schema } from "./schema";

/**
 * Over several lines, Chromium would merge their lists, and ProseMirror would read back only one of
 * the items. Beside an anchor, it would put the text on another line, or nowhere.
 */
export function typeOverSelection(view: EditorView, event: InputEvent): void {
  if (typeLines(view, event) || !event.data || !event.cancelable || !readsSelection(view)) return;
  const { state } = view;
  if (isWithinLine(state) && !touchesAnchor(state)) return;
  event.preventDefault();
  view.dispatch(state.tr.insertText(event.data).scrollIntoView());
}

/**
 * Inserts text that has line breaks, as from dictation, and returns whether it did. Chromium would
 * add items to a line's own list, and ProseMirror would read back only the first.
 */
export function typeLines(view: EditorView, event: InputEvent): boolean {
  const { data, cancelable } = event;
  if (!data || !cancelable || !/[\r\n]/.test(data)) return false;
  event.preventDefault();
  document.dispatchEvent(new Event("selectionchange"));
  insertPlainText(view, data);
  return true;
}

/**
 * Gives each item that the browser has added to a line a list of its own, before ProseMirror reads it.
 * An extension's text comes with no event to cancel, and a dictated new paragraph with no key.
 */
export function partListItems(view: EditorView): void {
  const selection = getSelection();
  const { focusNode, focusOffset } = selection ?? {};
  const list = focusNode?.parentElement?.closest("ul.line, ol.line");
  if (!focusNode || list?.parentNode !== view.dom || list.childElementCount < 2) return;
  for (const item of [...list.querySelectorAll(":scope > li ~ li")].reverse()) {
    const own = list.cloneNode() as HTMLElement;
    delete own.dataset.checked;
    delete own.dataset.start;
    own.append(item);
    list.after(own);
  }
  selection?.collapse(focusNode, focusOffset);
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
