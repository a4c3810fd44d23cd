import type { Node } from "prosemirror-model";
import { Decoration, DecorationSet } from "prosemirror-view";
import type { Peer } from "../../client";
import { hueOf } from "../ui/names";
import type { Projection } from "./projection";

/** More would hide the text, and each one costs layout. */
const MAX_CURSORS = 12;

/** Keeps showing the same people while they stay, so that a crowd does not flicker. */
export function chooseCursors(peers: readonly Peer[], shown: readonly Peer[]): Peer[] {
  const writers = new Set(shown.map((peer) => peer.writer));
  const rank = (peer: Peer) => (writers.has(peer.writer) ? 0 : 1);
  return peers.toSorted((a, b) => rank(a) - rank(b)).slice(0, MAX_CURSORS);
}

export function cursorDecorations(
  doc: Node,
  projection: Projection,
  peers: readonly Peer[],
  nameOf: (address: string) => string,
): DecorationSet {
  const decorations = peers.flatMap(({ author, writer, place, movedMs }) => {
    const head = projection.positionAfter(place?.head);
    const anchor = place?.anchor === place?.head ? head : projection.positionAfter(place?.anchor);
    if (head === undefined) return [];
    const caret = Decoration.widget(head, () => caretElement(author, nameOf(author)), {
      // A new element for each move shows the name again.
      key: `${writer} ${movedMs}`,
      side: 1,
      ignoreSelection: true,
      // Otherwise it is made uneditable, and Chromium's own caret does not pass it at a line's edge.
      raw: true,
    });
    if (anchor === head || anchor === undefined) return [caret];
    const attrs = { class: "remote-selection", style: `--hue:${hueOf(author)}` };
    return [caret, Decoration.inline(Math.min(anchor, head), Math.max(anchor, head), attrs)];
  });
  return DecorationSet.create(doc, decorations);
}

/** The name is drawn by CSS, so that it is never selected, copied or read out as text. */
function caretElement(author: string, name: string): HTMLElement {
  const caret = document.createElement("span");
  caret.className = "remote-caret";
  caret.ariaHidden = "true";
  caret.dataset.name = name;
  caret.style.setProperty("--hue", String(hueOf(author)));
  return caret;
}
