// A message that starts with text has no marker for its first line, and whoever first styles that
// line adds one. Someone else may be inserting at the start just then, and may land on its left. So
// this marker says what it is: wherever it ends up, it describes the first line and starts no other.
import { type Attributes, attributesOf, difference, NO_ATTRIBUTES, patched } from "./attributes";
import { type Edits, spansOf } from "./edits";
import { Item, LINE_MARKER } from "./item";
import type { Message } from "./message";

const FIRST = attributesOf({ first: "1" });
export const NOT_FIRST = attributesOf({ first: "" });

/** Markers that were added here only to say what the first line already was. */
const standIns = new WeakSet<Item>();
/** For the marker of a line put above a first line that had none, the one which that line got. */
const pushedDown = new WeakMap<Item, Item>();

export function isStandIn(item: Item | undefined): boolean {
  return item !== undefined && standIns.has(item);
}

/** The marker whose attributes the first line has, if any. */
export function firstLineMarker({ items }: Message): Item | undefined {
  const [start] = items.slice(0, 1);
  if (start?.char === LINE_MARKER) return start;
  return items.placed(items.firstMarkers).sort((a, b) => a.position - b.position)[0]?.item;
}

/** First-line markers that something has got ahead of. They are not shown. */
export function displacedMarkers({ items }: Message): Item[] {
  const markers = items.firstMarkers;
  return markers.length === 0 ? markers : markers.filter((it) => it !== items.slice(0, 1)[0]);
}

/** The marker at the very start of the message. Adds one that changes nothing, if there is none. */
function ensureLeadingMarker(edits: Edits, message: Message): Item | undefined {
  const marker = firstLineMarker(message);
  if (marker && marker === message.items.slice(0, 1)[0]) return marker;
  return addLeadingMarker(edits, message, marker?.attributes ?? NO_ATTRIBUTES);
}

export function addLeadingMarker(
  edits: Edits,
  message: Message,
  attributes: Attributes,
): Item | undefined {
  const span = { text: LINE_MARKER, attributes: patched(attributes, FIRST) };
  const [marker] = edits.insert(message, undefined, [span]);
  if (marker) standIns.add(marker);
  return marker;
}

/**
 * Inserts whole lines above the first, whose `marker` stays with its text. If that marker is new,
 * others may be adding one too, so the top line's says that it is first.
 */
export function insertAbove(
  edits: Edits,
  message: Message,
  marker: Item,
  lines: readonly Item[],
): Item[] {
  const isNew = edits.effects.some(({ kind, items }) => kind === "insert" && items[0] === marker);
  if (marker.isFirstMarker) edits.format(message, [marker], NOT_FIRST);
  const tokens = lines.map((it, i) =>
    isNew && i === 0 ? new Item(it.char, patched(it.attributes, FIRST)) : it,
  );
  const inserted = edits.insert(message, undefined, spansOf(tokens));
  if (isNew && inserted[0]) pushedDown.set(inserted[0], marker);
  return inserted;
}

/** The marker of the line that an item stands in, unless that is the first line. */
export function laterLineOf({ items }: Message, item: Item): Item | undefined {
  return items
    .slice(1, items.visiblePositionAfter(item))
    .findLast((it) => it.char === LINE_MARKER && !it.isFirstMarker);
}

/**
 * Readies a displaced marker for deleting: a style given to the first line follows its text, which
 * someone may have pushed down meanwhile. Returns the marker that has come to stand for this one.
 */
export function handOver(edits: Edits, message: Message, displaced: Item): Item | undefined {
  const styleOf = (marker: Item) => patched(marker.attributes, NOT_FIRST);
  const later = laterLineOf(message, displaced);
  if (later) {
    if (later.attributes.size === 0) edits.format(message, [later], styleOf(displaced));
    return later;
  }
  const before = message.items.size;
  const leading = ensureLeadingMarker(edits, message);
  if (message.items.size > before) return leading;
  const below = pushedDown.get(displaced);
  if (!leading || !below || message.items.slice(1, 2)[0] !== displaced) return undefined;
  if (below.attributes.size === 0) edits.format(message, [below], styleOf(leading));
  edits.format(message, [leading], difference(styleOf(leading), styleOf(displaced)));
  return leading;
}
