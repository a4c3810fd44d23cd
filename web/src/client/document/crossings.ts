// Two edits that cross can each land where the rules say, and still not mean together what their
// writers meant. Only the writer whose edit the host orders later can tell: the other arrives while
// its own is unsaved. So that writer takes note here, and its editor puts things right.
// It only ever formats or deletes. Moving words would insert a copy, which a crossing edit cannot see.
import { type Attributes, difference, patched } from "./attributes";
import { type Item, LINE_MARKER, type Masks } from "./item";

/** A line's marker was styled while someone else put a new one between it and its `text`. */
export interface PartedStyle {
  readonly marker: Item;
  readonly text: Item;
  readonly before: Attributes;
  readonly patch: Attributes;
}

/** Copies that a closed page made of text which someone else had deleted first. */
export interface Surplus {
  readonly copies: readonly Item[];
  /** What others have written lately. Whoever deletes any of it may be keeping the copies instead. */
  readonly rivals: readonly Item[];
}

/** What it needs of its list. */
interface Neighbours {
  next(from: Item, direction: 1 | -1, test: (item: Item) => boolean): Item | undefined;
  positionAfter(item: Item): number;
}

export const isMarker = (item: Item) => item.char === LINE_MARKER;
export const startsLine = (item: Item) => !item.deleted && isMarker(item) && !item.isFirstMarker;

export class Crossings {
  /** By `marker`. */
  readonly styles = new Map<Item, PartedStyle>();
  readonly surpluses: Surplus[] = [];
  /** What a marker's line started with when it was styled here. */
  private readonly styledTexts = new WeakMap<Masks, Item | undefined>();

  constructor(private readonly list: Neighbours) {}

  get arePending(): boolean {
    return this.styles.size > 0 || this.surpluses.length > 0;
  }

  formattedHere(items: readonly Item[]): void {
    for (const marker of items.filter(isMarker)) {
      const next = this.list.next(marker, 1, (item) => !item.deleted);
      if (marker.masks) this.styledTexts.set(marker.masks, next);
    }
  }

  /** Once they are in the list. */
  insertedByOther(items: readonly Item[]): void {
    const { list } = this;
    const [first] = items;
    if (!first || !items.some(startsLine)) return;
    const marker = list.next(first, -1, (item) => !item.deleted && isMarker(item));
    const text = marker?.masks && this.styledTexts.get(marker.masks);
    // A marker that is unsaved itself is the first line's, which has rules of its own.
    if (!text || !marker.masks || marker.unsaved) return;
    if (list.positionAfter(first) < list.positionAfter(text))
      this.noteStyle(marker, text, difference(marker.masks.saved, marker.attributes));
  }

  /** Before the items are formatted. */
  formattedByOther(items: readonly Item[], patch: Attributes): void {
    if (patch.has("restored")) return;
    for (const marker of items.filter(isMarker)) {
      const next = this.list.next(marker, 1, (it) => (it.unsaved ? startsLine(it) : !it.deleted));
      const text = next?.unsaved && this.list.next(next, 1, (it) => !it.unsaved && !it.deleted);
      if (text) this.noteStyle(marker, text, patch);
    }
  }

  /** `old` is what the marker had before the patch. */
  noteStyle(
    marker: Item,
    text: Item,
    patch: Attributes,
    old = marker.masks?.saved ?? marker.attributes,
  ): void {
    if (isMarker(text)) return;
    const known = this.styles.get(marker);
    const before = known?.before ?? old;
    const after = patched(patched(before, known?.patch ?? patch), patch);
    this.styles.set(marker, { marker, text, before, patch: difference(before, after) });
  }
}
