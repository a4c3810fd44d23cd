import type { MessageEditor } from "../editor/message-editor";

/**
 * Makes a change without moving the line that the person is on: the caret's if it is in view, or
 * else the top line. Browsers anchor scrolling to elements, which an editor reuses for other lines.
 */
export function holdStill(
  scroller: HTMLElement,
  editors: readonly MessageEditor[],
  change: () => void,
): void {
  const line = lineToHold(scroller, editors);
  const beforePx = line?.topPx() ?? 0;
  change();
  if (!line || line.editor.view.isDestroyed) return;
  const movedPx = line.topPx() - beforePx;
  if (Math.abs(movedPx) >= 1) scroller.scrollTop += movedPx;
}

function lineToHold(scroller: HTMLElement, editors: readonly MessageEditor[]) {
  const viewport = scroller.getBoundingClientRect();
  const focused = editors.find(({ view }) => view.hasFocus());
  if (focused) {
    const topPx = focused.track(focused.view.state.selection.head);
    const caretPx = topPx();
    if (caretPx >= viewport.top && caretPx < viewport.bottom) return { editor: focused, topPx };
  }
  for (const editor of editors) {
    const { top, bottom, left, width } = editor.view.dom.getBoundingClientRect();
    if (bottom <= viewport.top || top >= viewport.bottom) continue;
    const found =
      top < viewport.top &&
      editor.view.posAtCoords({ left: left + width / 2, top: viewport.top + 2 });
    return { editor, topPx: editor.track(found ? found.pos : 1) };
  }
  return undefined;
}
