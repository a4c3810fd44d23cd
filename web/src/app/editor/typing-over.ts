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
 * Gives each line that the browser has added within a line an element of its own, before ProseMirror
 * reads it. An extension's text comes with no event to cancel, and a dictated new paragraph with no key.
 */
export function partLines(view: EditorView, { inputType }: InputEvent): void {
  const selection = getSelection();
  if (!selection?.focusNode || !inputType.startsWith("insert")) return;
  let line: Element | null = null;
  for (let node: Node | null = selection.focusNode; node && !line; node = node.parentNode)
    if (node.parentNode === view.dom && node instanceof Element) line = node;
  // An empty item ends the list, and the caret goes on in plain blocks.
  while (line?.localName === "div") line = line.previousElementSibling;
  if (!line) return;
  const isList = line.matches("ul, ol");
  for (const block of isList ? [...line.children] : [line]) partAtBreaks(block);
  if (!isList || line.childElementCount < 2) return;
  const { focusNode, focusOffset } = selection;
  partItems(line);
  selection.collapse(focusNode, focusOffset);
}

/** Moves what is before each break into a copy of the block. A break at the very end only holds the caret. */
function partAtBreaks(block: Element): void {
  for (let found = firstBreakIn(block); found; found = firstBreakIn(block)) {
    const rest = new Range();
    rest.selectNodeContents(block);
    rest.setStart(found.endContainer, found.endOffset);
    if (!rest.toString() && !rest.cloneContents().querySelector("br, .anchor, .file")) {
      if (found.toString()) found.deleteContents();
      if (!block.textContent && !block.querySelector("br, .file"))
        block.append(document.createElement("br"));
      return;
    }
    const above = block.cloneNode();
    const words = new Range();
    words.setStart(block, 0);
    words.setEnd(found.startContainer, found.startOffset);
    above.appendChild(words.extractContents());
    found.deleteContents();
    block.before(above);
  }
}

function firstBreakIn(block: Element): Range | undefined {
  const walker = document.createTreeWalker(block);
  for (let node = walker.nextNode(); node; node = walker.nextNode()) {
    const offset = node instanceof Text ? node.data.indexOf("\n") : -1;
    if (offset < 0 && node.nodeName !== "BR") continue;
    const range = new Range();
    range.selectNode(node);
    if (offset >= 0) {
      range.setStart(node, offset);
      range.setEnd(node, offset + 1);
    }
    return range;
  }
  return undefined;
}

function partItems(list: Element): void {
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
}

/**
 * Beside an anchor, a composition would go astray too. Over a link's end, Chromium would compose
 * inside the link, and be broken off when that is redrawn. ProseMirror itself clears several lines,
 * but not after Ctrl+A in Firefox.
 */
export function clearForComposition(view: EditorView): void {
  if (!view.editable || !readsSelection(view)) return;
  const { state } = view;
  const { from, to } = state.selection;
  const hasLink = state.doc.rangeHasMark(from, to, schema.marks.link);
  if (!isWithinLine(state) || hasLink || touchesAnchor(state))
    view.dispatch(state.tr.deleteSelection());
}

/**
 * A composition is emptied when it is cancelled, and before a dead key's result. If it was all the
 * text before a file or an anchor, Firefox then moves the caret past that.
 */
export function holdCaretOfComposition(view: EditorView, { data }: InputEvent): void {
  const text = getSelection()?.focusNode;
  if (data || !(text instanceof Text) || view.state.selection.$to.nodeAfter?.isText !== false)
    return;
  const place = new Range();
  place.selectNode(text);
  const putBack = () => {
    if (!text.isConnected) getSelection()?.collapse(place.startContainer, place.startOffset);
  };
  view.dom.addEventListener("input", putBack, { once: true, signal: AbortSignal.timeout(0) });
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
    isFound ||= type === schema.nodes.anchor || type === schema.nodes.file;
  });
  return isFound;
}
