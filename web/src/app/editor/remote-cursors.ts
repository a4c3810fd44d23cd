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

export function selectionDecorations(
  doc: Node,
  projection: Projection,
  peers: readonly Peer[],
): DecorationSet {
  const decorations = peers.flatMap(({ author, place }) => {
    if (place?.anchor === place?.head) return [];
    const [anchor, head] = [place?.anchor, place?.head].map((it) => projection.positionAfter(it));
    if (anchor === head || anchor === undefined || head === undefined) return [];
    const attrs = { class: "remote-selection", style: `--hue:${hueOf(author)}` };
    return Decoration.inline(Math.min(anchor, head), Math.max(anchor, head), attrs);
  });
  return DecorationSet.create(doc, decorations);
}
