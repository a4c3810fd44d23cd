// Two edits that cross can each land where the rules say, and still not mean together what their
// writers meant. Only the writer whose edit the host orders later can tell: the other arrives while
// its own is unsaved. So that writer takes note here, and its editor puts things right.
import { type Attributes, difference, patched, sameAttributes } from "./attributes";
import { type Item, type ItemList, LINE_MARKER, type Masks } from "./item-list";
import { MOVED, RESTORED } from "./restorations";

/** Text was added here after `left`, while someone else put other text in the place of `left`. */
export interface Addition {
  readonly left: Item;
  /** The first item of the replacement, which stands after the added text. */
  readonly replacement: Item;
  /** What followed `left` before either. */
  readonly end: Item | undefined;
}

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

interface Gap {
  readonly first: Item;
  isRemoved?: boolean;
  replacement?: Item;
  end?: Item;
}

export const isMarker = (item: Item) => item.char === LINE_MARKER;
export const startsLine = (item: Item) => !item.deleted && isMarker(item) && !item.isFirstMarker;

export class Crossings {
  /** By `left`. */
  readonly additions = new Map<Item, Addition>();
  /** By `marker`. */
  readonly styles = new Map<Item, PartedStyle>();
  readonly surpluses: Surplus[] = [];
  /** By the item that was live on the left of an insert made here. */
  private readonly gaps = new WeakMap<Item, Gap>();
  /** What a marker's line started with when it was styled here. */
  private readonly styledTexts = new WeakMap<Masks, Item | undefined>();

  constructor(private readonly list: ItemList) {}

  get arePending(): boolean {
    return this.additions.size > 0 || this.styles.size > 0 || this.surpluses.length > 0;
  }

  insertedHere(left: Item | undefined, [first]: readonly Item[]): void {
    if (!left || !first || left.deleted || isMarker(left)) return;
    if (!this.gaps.get(left)?.first.unsaved) this.gaps.set(left, { first });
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
    const [first, last] = [items[0], items.at(-1)];
    if (!first || !last) return;
    if (items.some(startsLine)) this.noteNewLine(first);
    if (!list.next(first, -1)?.unsaved) return;
    const left = list.next(first, -1, (item) => !item.unsaved);
    const gap = left && this.gaps.get(left);
    if (!gap) return;
    if (!gap.replacement) gap.end = list.next(last, 1);
    gap.replacement = first;
    this.noteIfReplaced(left, gap);
  }

  /** Before the item is deleted. */
  deletedByOther(item: Item): void {
    const gap = this.gaps.get(item);
    if (item.deleted || !gap?.first.unsaved) return;
    gap.isRemoved = true;
    this.noteIfReplaced(item, gap);
  }

  /** Before the items are formatted. */
  formattedByOther(items: readonly Item[], patch: Attributes): void {
    if (sameAttributes(patch, RESTORED) || sameAttributes(patch, MOVED)) return;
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

  private noteIfReplaced(left: Item, { isRemoved, replacement, end }: Gap): void {
    if (isRemoved && replacement) this.additions.set(left, { left, replacement, end });
  }

  private noteNewLine(inserted: Item): void {
    const { list } = this;
    const marker = list.next(inserted, -1, (item) => !item.deleted && isMarker(item));
    const text = marker?.masks && this.styledTexts.get(marker.masks);
    // A marker that is unsaved itself is the first line's, which has rules of its own.
    if (!text || !marker.masks || marker.unsaved) return;
    if (list.positionAfter(inserted) < list.positionAfter(text))
      this.noteStyle(marker, text, difference(marker.masks.saved, marker.attributes));
  }
}
