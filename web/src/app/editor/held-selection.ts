import type { Selection } from "prosemirror-state";
import type { Item } from "../../client";
import type { Projection } from "./projection";

/**
 * Returns a function that finds a selection's anchor and head, or else `caret`, once the projection
 * has been rebuilt. A caret follows the item on its left. A selection runs from the first to the last
 * of its items that are left, so it never takes in what others type beside it.
 */
export function holdSelection(
  projection: Projection,
  { from, to, anchor, head, empty }: Selection,
  caret?: Item,
): () => (number | undefined)[] {
  const selected = caret || empty ? [] : projection.itemsBetween(Math.max(from, 1), to);
  const isLive = (item: Item) => !item.deleted;
  const [first, last] = [selected.find(isLive), selected.findLast(isLive)];
  const left = caret ?? projection.itemBefore(head);
  return () => {
    if (!first || !last) return Array<number | undefined>(2).fill(projection.positionAfter(left));
    const ends = [projection.positionBefore(first), projection.positionAfter(last)];
    return anchor < head ? ends : ends.reverse();
  };
}
