// The edits that put right what crossings.ts has noted.
import type { Addition, PartedStyle } from "./crossings";
import type { Edits } from "./edits";
import { laterLineOf, NOT_FIRST } from "./first-line";
import { type Item, LINE_MARKER } from "./item-list";
import type { Message } from "./message";

/** Text that is moved behind a replacement would cut into it while it is still being typed. */
export const REPLACEMENT_PAUSE_MS = 1000;

/** Where a replacement ended when it was last seen to grow. */
const replacementEnds = new WeakMap<Addition, { item: Item; sinceMs: number }>();

/** Added text that stands before a replacement, and the item that it should follow. */
export interface Move {
  readonly addition: Addition;
  readonly items: readonly Item[];
  readonly after: Item;
}

/** Those whose replacements have stopped growing. Forgets the additions that need none. */
export function dueMoves(message: Message, author: string): Move[] {
  const { additions } = message.items.crossings;
  return [...additions.values()].flatMap((addition) => {
    const move = moveFor(message, addition, author);
    const known = replacementEnds.get(addition);
    if (!move) additions.delete(addition.left);
    else if (known?.item !== move.after)
      replacementEnds.set(addition, { item: move.after, sinceMs: performance.now() });
    else if (performance.now() - known.sinceMs >= REPLACEMENT_PAUSE_MS) return move;
    return [];
  });
}

/** None once someone else has typed among or after the added text, and so has taken it as it stands. */
function moveFor({ items: list }: Message, addition: Addition, author: string): Move | undefined {
  const { left, replacement, end } = addition;
  const before = (item: Item) => list.visiblePositionAfter(item) - (item.deleted ? 0 : 1);
  const items = list.slice(list.visiblePositionAfter(left), before(replacement));
  const theirs = list.slice(before(replacement), end && before(end));
  const lineEnd = theirs.findIndex(({ char }) => char === LINE_MARKER);
  const after = (lineEnd < 0 ? theirs : theirs.slice(0, lineEnd)).at(-1);
  const isOwn = items.length > 0 && items.every((item) => item.author === author);
  return isOwn && after ? { addition, items, after } : undefined;
}

/** Gives a style to the line that now holds its text. Returns that line's marker. */
export function followText(
  edits: Edits,
  message: Message,
  { marker, text, before, patch }: PartedStyle,
): Item | undefined {
  const { items } = message;
  const heir = laterLineOf(message, text);
  if (!heir || items.positionAfter(heir) <= items.positionAfter(marker)) return undefined;
  const valueOf = ({ attributes }: Pick<Item, "attributes">, key: string) =>
    attributes.get(key) ?? "";
  const old = { attributes: before };
  const style = [...patch].filter(([key]) => !NOT_FIRST.has(key));
  // What has been chosen for either line since then stands.
  if (style.every(([key]) => valueOf(heir, key) === valueOf(old, key)))
    edits.format(message, [heir], new Map(style));
  const unchanged = style.filter(([key, value]) => valueOf(marker, key) === value);
  if (!marker.deleted)
    edits.format(message, [marker], new Map(unchanged.map(([key]) => [key, valueOf(old, key)])));
  return heir;
}
