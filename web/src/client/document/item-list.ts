import {
  type Attributes,
  difference,
  NO_ATTRIBUTES,
  patched,
  patcher,
  sameAttributes,
} from "./attributes";
import { Crossings } from "./crossings";
import { ANCHOR_MARKER, Chunk, Item, itemsOf, LINE_MARKER } from "./item";
import type { Run, Step } from "./ops";
import { announcesCopy, Restorations } from "./restorations";

const CHUNK_ITEMS = 256;

/** Items that another writer inserted at once. */
export interface Arrival {
  readonly first: Item;
  readonly count: number;
}

/** For each item of a list that `inherit` has copied: its copy, or that of the saved one on its left. */
const heirs = new WeakMap<Item, Item | undefined>();

function itemsOfRuns(runs: readonly Run[]): Item[] {
  const items: Item[] = [];
  for (const run of runs) {
    for (let i = 0; i < run.deleted; i++) {
      const tombstone = new Item("", NO_ATTRIBUTES);
      tombstone.deleted = true;
      items.push(tombstone);
    }
    for (const char of run.text) items.push(new Item(char, run.attributes));
  }
  return items;
}

/** The items of one message, deleted ones included, in counted chunks. */
export class ItemList {
  readonly crossings = new Crossings(this);
  readonly restorations = new Restorations();
  /** The number of live items. */
  length = 0;
  /** The number of items, deleted ones included. */
  size = 0;
  /** What came while this list had unsaved items, until its writer takes note. See shifts.ts. */
  readonly arrivals: Arrival[] = [];
  /** Deleted here from their right, as by Backspace. If that is refused, the caret belongs after them. */
  readonly backspaced = new WeakSet<Item>();
  private unsavedCount = 0;
  private deletions = 0;
  private readonly chunks: Chunk[] = [new Chunk(this, [])];
  private readonly allAnchors: Item[] = [];
  private readonly allFirstMarkers: Item[] = [];
  /** An item or more of each mention by another writer, until its reader takes that out. */
  readonly newMentions = new Set<Item>();

  constructor(runs: readonly Run[]) {
    this.insertAfter(undefined, itemsOfRuns(runs));
  }

  /** The live items that anchor inline replies. */
  get anchors(): Item[] {
    return this.allAnchors.filter((item) => !item.deleted);
  }

  get firstMarkers(): Item[] {
    return this.allFirstMarkers.filter((item) => !item.deleted && item.isFirstMarker);
  }

  /** Whether all these items are this list's. */
  hasAll(items: readonly Item[]): boolean {
    return items.every(({ chunk }) => chunk?.list === this);
  }

  /** Every item, deleted ones included. */
  all(): Item[] {
    return this.chunks.flatMap((chunk) => chunk.items);
  }

  /** The live items at visible positions `from` up to `to`. */
  slice(from = 0, to = this.length): Item[] {
    const result: Item[] = [];
    let position = 0;
    for (const chunk of this.chunks) {
      if (position >= to) break;
      if (position + chunk.live <= from) {
        position += chunk.live;
        continue;
      }
      for (const item of chunk.items) {
        if (item.deleted) continue;
        if (position >= from && position < to) result.push(item);
        position++;
      }
    }
    return result;
  }

  /** The live item on the left of a visible position; undefined at the start. */
  before(position: number): Item | undefined {
    if (position < 0 || position > this.length) {
      throw new RangeError(`Position ${position} is outside a text of ${this.length} items.`);
    }
    return this.slice(position - 1, position)[0];
  }

  /** The nearest item on the left (-1) or the right (1) that passes the test, deleted or not. */
  next(item: Item, side: -1 | 1, test: (item: Item) => boolean = () => true): Item | undefined {
    const place = this.placeOf(item);
    let chunk: Chunk | undefined = place.chunk;
    let index = place.index + side;
    while (chunk) {
      for (let other = chunk.items[index]; other; other = chunk.items[(index += side)])
        if (test(other)) return other;
      chunk = this.chunks[this.chunks.indexOf(chunk) + side];
      index = side > 0 ? 0 : (chunk?.items.length ?? 0) - 1;
    }
    return undefined;
  }

  /** The number of live items up to and including this one. */
  visiblePositionAfter(item: Item | undefined): number {
    if (!item) return 0;
    const { chunk, index } = this.placeOf(item);
    const before = this.chunks.slice(0, this.chunks.indexOf(chunk));
    const inChunk = chunk.items.filter((other, i) => i <= index && !other.deleted).length;
    return before.reduce((sum, other) => sum + other.live, inChunk);
  }

  /** The item itself if it is live, or else the nearest live one on its left. */
  liveAtOrBefore(item: Item | undefined): Item | undefined {
    return item?.deleted ? this.before(this.visiblePositionAfter(item)) : item;
  }

  /** The position just after an item as this writer's next delta counts: with every item. */
  positionAfter(item: Item | undefined): number {
    if (!item) return 0;
    const { chunk, index } = this.placeOf(item);
    return this.startOf(chunk) + index + 1;
  }

  /** Where each item stands, counted as `positionAfter` does. Neighbours share the search. */
  placed(items: readonly Item[]): { item: Item; position: number }[] {
    let last: { chunk: Chunk; index: number } | undefined;
    let start = 0;
    return items.map((item) => {
      if (last?.chunk.items[last.index + 1] === item) {
        last.index++;
      } else {
        const place = this.placeOf(item);
        if (place.chunk !== last?.chunk) start = this.startOf(place.chunk);
        last = place;
      }
      return { item, position: start + last.index };
    });
  }

  /** The item on the left of a position as the server counts: without unsaved items. */
  beforeSaved(position: number): Item | undefined {
    return position === 0 ? undefined : this.savedRange(position - 1, 1)[0];
  }

  insertAfter(left: Item | undefined, items: readonly Item[]): void {
    const { chunk, index } = left ? this.placeOf(left) : { chunk: this.chunks[0], index: -1 };
    if (chunk) this.insertAt(chunk, index + 1, items);
  }

  delete(item: Item): void {
    if (item.deleted || !item.chunk) return;
    item.deleted = true;
    item.deletedAt = ++this.deletions;
    item.chunk.live--;
    this.length--;
  }

  markSaved(item: Item): void {
    item.unsaved = false;
    if (item.chunk) item.chunk.saved++;
    if (--this.unsavedCount === 0) this.arrivals.length = 0;
  }

  /** Applies another writer's edit. Returns the item on the left of where it ended. */
  applyRemote(steps: readonly Step[], author: string): Item | undefined {
    let position = 0;
    for (const step of steps) {
      position += step.keep;
      if (step.kind === "insert") {
        const items = itemsOf(step);
        for (const item of items) item.author = author;
        this.insertBeforeSaved(position, items);
        this.crossings.insertedByOther(items);
        this.restorations.inserted(author, items);
        this.noteMention(items[0], step.attributes);
        position += items.length;
        continue;
      }
      const items = this.savedRange(position, step.count);
      if (items.length < step.count) throw new RangeError("An edit runs past its message's end.");
      if (step.kind === "delete") for (const item of items) this.deleteRemotely(item);
      else this.formatRemotely(items, step.attributes);
      if (step.kind === "format") this.noteMention(items[0], step.attributes);
      if (announcesCopy(step)) this.restorations.announce(author, items);
      position += step.count;
    }
    return this.beforeSaved(position);
  }

  /**
   * Makes the saved items those of `runs`. `counts` says by turns how many of them this list has,
   * and how many it lacks. Returns whether anything changed.
   */
  leap(runs: readonly Run[], counts: readonly number[]): boolean {
    this.restorations.expectNone();
    const theirs = itemsOfRuns(runs);
    let position = 0;
    for (const [index, count] of counts.entries()) {
      if (index % 2 === 1) {
        const unseen = theirs.slice(position, position + count);
        this.insertBeforeSaved(position, unseen);
        this.crossings.insertedByOther(unseen);
        for (const item of unseen) this.noteMention(item, item.attributes);
      }
      position += count;
    }
    const saved = this.savedRange(0, theirs.length + 1);
    if (saved.length !== theirs.length) throw new RangeError("A leap does not fit its message.");
    let changed = counts.length > 0;
    for (const [index, { deleted, attributes }] of theirs.entries()) {
      const item = saved[index];
      if (!item || (item.deleted && item.deletion !== "unsaved")) continue;
      const { masks } = item;
      if (item.attributes.get("mention") !== attributes.get("mention"))
        this.noteMention(item, attributes);
      if (deleted) this.deleteRemotely(item);
      else if (sameAttributes(masks?.saved ?? item.attributes, attributes)) continue;
      else if (masks || item.char === LINE_MARKER)
        this.formatRemotely([item], difference(masks?.saved ?? item.attributes, attributes));
      else item.attributes = attributes;
      changed = true;
    }
    return changed;
  }

  /** Whether that leap may bring a copy that undo must know as one. It saves the items in `held`. */
  mayHideCopies(runs: readonly Run[], counts: readonly number[], held: ReadonlySet<Item>): boolean {
    if (this.restorations.missesAny) return true;
    const theirs = itemsOfRuns(runs);
    let position = 0;
    const known = counts
      .flatMap((count, index) => {
        position += count;
        return index % 2 === 0 ? theirs.slice(position - count, position) : [];
      })
      .concat(theirs.slice(position));
    return this.all()
      .filter((item) => !item.unsaved || held.has(item))
      .some((item, index) => known[index]?.deleted && this.restorations.wouldMiss(item));
  }

  /** The canonical form: as few runs as possible. */
  runs(): Run[] {
    return runsOf(this.all());
  }

  /** Fills an empty list with copies of another's items, as they are without its unsaved edits. */
  inherit(from: ItemList): void {
    const copies: Item[] = [];
    // A replacement stands before or among the items that it replaces, but its heir is the last of them.
    const replacement: Item[] = [];
    let lastReplaced: Item | undefined;
    // What stands before them all was typed after Backspace, and stays in its line.
    const correction: Item[] = [];
    const giveHeir = (items: Item[]) => {
      if (lastReplaced) for (const item of items) heirs.set(item, lastReplaced);
      items.length = 0;
    };
    const endReplacement = () => {
      giveHeir(correction);
      giveHeir(replacement);
      lastReplaced = undefined;
    };
    for (const item of from.all()) {
      if (item.unsaved) {
        (lastReplaced ? replacement : correction).push(item);
      } else {
        const copy = new Item(item.char, item.masks?.saved ?? item.attributes);
        copy.deleted = item.deleted && item.deletion !== "unsaved";
        copy.deletion = copy.deleted ? item.deletion : undefined;
        copy.author = item.author;
        copies.push(copy);
        this.restorations.inherit(from.restorations, item, copy);
        if (!copy.deleted && item.char === LINE_MARKER) giveHeir(correction);
        if (!item.deleted) endReplacement();
        else if (!copy.deleted) lastReplaced = copy;
      }
      heirs.set(item, copies.at(-1));
    }
    endReplacement();
    this.insertAfter(undefined, copies);
  }

  /** What stands here for an item of a list that this has inherited from, directly or not. */
  heirOf(item: Item | undefined): Item | undefined {
    return !item || item.chunk?.list === this ? item : this.heirOf(heirs.get(item));
  }

  /** The last item that unsaved Backspaces have taken from a caret's line, or else the caret's own. */
  pastBackspaces(caret: Item | undefined): Item | undefined {
    const rest = this.all().slice(this.positionAfter(caret));
    const end = rest.findIndex((item) => !item.deleted || item.char === LINE_MARKER);
    const gap = end < 0 ? rest : rest.slice(0, end);
    return gap.findLast((it) => it.deletion === "unsaved" && this.backspaced.has(it)) ?? caret;
  }

  private noteMention(item: Item | undefined, set: Attributes): void {
    if (item && set.get("mention") && set.get("silent") !== "1") this.newMentions.add(item);
  }

  private formatRemotely(items: readonly Item[], patch: Attributes): void {
    this.crossings.formattedByOther(items, patch);
    formatUnmasked(items, patch);
  }

  private deleteRemotely(item: Item): void {
    this.restorations.deletedByOther(item);
    if (item.deletion === "unsaved") item.deletion = "repeated";
    this.delete(item);
  }

  private placeOf(item: Item): { chunk: Chunk; index: number } {
    if (!item.chunk) throw new RangeError("The item is not in a message.");
    return { chunk: item.chunk, index: item.chunk.items.indexOf(item) };
  }

  private startOf(chunk: Chunk): number {
    let start = 0;
    for (const other of this.chunks) {
      if (other === chunk) break;
      start += other.items.length;
    }
    return start;
  }

  private savedRange(from: number, count: number): Item[] {
    const result: Item[] = [];
    let skip = from;
    for (const chunk of this.chunks) {
      if (skip >= chunk.saved) {
        skip -= chunk.saved;
        continue;
      }
      for (const item of chunk.items) {
        if (item.unsaved) continue;
        if (skip > 0) skip--;
        else if (result.push(item) === count) return result;
      }
    }
    return result;
  }

  /** Goes after any unsaved items in the gap: the host orders those later, so they stand left. */
  private insertBeforeSaved(position: number, items: readonly Item[]): void {
    const [right] = this.savedRange(position, 1);
    const last = this.chunks.at(-1);
    if (right) {
      const { chunk, index } = this.placeOf(right);
      this.insertAt(chunk, index, items);
    } else if (last && (position === 0 || this.beforeSaved(position))) {
      this.insertAt(last, last.items.length, items);
    } else {
      throw new RangeError("An insert lies past its message's end.");
    }
    const [first] = items;
    if (first && this.unsavedCount > 0) this.arrivals.push({ first, count: items.length });
  }

  private insertAt(chunk: Chunk, index: number, items: readonly Item[]): void {
    this.size += items.length;
    for (const item of items) {
      if (!item.deleted) this.length++;
      if (item.unsaved) this.unsavedCount++;
      if (item.char === ANCHOR_MARKER) this.allAnchors.push(item);
      if (item.isFirstMarker) this.allFirstMarkers.push(item);
    }
    if (chunk.items.length + items.length <= 2 * CHUNK_ITEMS) {
      chunk.items.splice(index, 0, ...items);
      for (const item of items) chunk.adopt(item);
      return;
    }
    const all = chunk.items.slice(0, index).concat(items, chunk.items.slice(index));
    const parts: Chunk[] = [];
    for (let from = 0; from < all.length; from += CHUNK_ITEMS) {
      parts.push(new Chunk(this, all.slice(from, from + CHUNK_ITEMS)));
    }
    this.chunks.splice(this.chunks.indexOf(chunk), 1, ...parts);
  }
}

function runsOf(items: readonly Pick<Item, "char" | "attributes" | "deleted">[]): Run[] {
  const runs: { deleted: number; text: string; attributes: Attributes }[] = [];
  for (const item of items) {
    let run = runs.at(-1);
    if (!run || (run.text && (item.deleted || !sameAttributes(run.attributes, item.attributes)))) {
      run = { deleted: 0, text: "", attributes: NO_ATTRIBUTES };
      runs.push(run);
    }
    if (item.deleted) {
      run.deleted++;
    } else {
      run.text += item.char;
      run.attributes = item.attributes;
    }
  }
  return runs;
}

function formatUnmasked(items: readonly Item[], patch: Attributes): void {
  const apply = patcher(patch);
  for (const item of items) {
    const { masks, attributes } = item;
    if (masks) masks.saved = apply(masks.saved);
    item.attributes = masks
      ? patched(attributes, new Map([...patch].filter(([key]) => !masks.has(key))))
      : apply(attributes);
  }
}
