// A message that starts with text has no marker for its first line, and whoever first styles that
// line adds one. Someone else may be inserting at the start just then, and may land on its left. So
// this marker says what it is: wherever it ends up, it describes the first line and starts no other.
import { type Attributes, attributesOf, NO_ATTRIBUTES, patched } from "./attributes";
import type { Edits } from "./edits";
import { type Item, LINE_MARKER } from "./item-list";
import type { Message } from "./message";

const FIRST = attributesOf({ first: "1" });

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
export function ensureLeadingMarker(edits: Edits, message: Message): Item | undefined {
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
  return edits.insert(message, undefined, [span])[0];
}
