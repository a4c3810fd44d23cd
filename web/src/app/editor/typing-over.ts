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
 * Whether an input comes from an Enter key that was left to the browser, as on a phone. ProseMirror
 * then drops the browser's change and runs the key's command, if it finds the page as the browser left it.
 */
export function isNativeEnter(view: EditorView, input: InputEvent, key?: KeyboardEvent): boolean {
  if (key?.key !== "Enter" || key.altKey || key.ctrlKey || key.metaKey) return false;
  const isComposing = key.isComposing || view.composing;
  return !key.defaultPrevented && !isComposing && input.inputType === "insertParagraph";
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
  const items = [...list.querySelectorAll(":scope > li")];
  // A tick stays with the text, and a number with the first item.
  const ticked = items.findIndex((it) => it.textContent && list.matches("[data-checked=true]"));
  const kept = Math.max(ticked, 0);
  const inOwnList = (item: Element) => {
    const own = list.cloneNode() as HTMLElement;
    delete own.dataset.checked;
    delete own.dataset.start;
    own.append(item);
    return own;
  };
  list.before(...items.slice(0, kept).map(inOwnList));
  list.after(...items.slice(kept + 1).map(inOwnList));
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
