import { NO_ATTRIBUTES, patched } from "./attributes";
import { type Edits, type Effect, spansOf, stretchesOf } from "./edits";
import {
  addLeadingMarker,
  displacedMarkers,
  handOver,
  isStandIn,
  laterLineOf,
  NOT_FIRST,
} from "./first-line";
import { type Item, LINE_MARKER } from "./item-list";
import type { Message } from "./message";

const MAX_GROUPS = 200;

const isRepeat = (item: Item) => item.deletion === "repeated";

/**
 * Undo and redo of one writer's own edits to one message. It remembers items, so whatever others
 * have done among them stays as it is.
 *
 * When two people delete the same text at once, the delete that the host ordered first is the one
 * that removed it, and only its undo brings the text back.
 */
export class UndoHistory {
  private readonly done: Effect[][] = [];
  private readonly undone: Effect[][] = [];
  /** A deleted item never comes back. Undo inserts a copy, which older effects then refer to. */
  private readonly copies = new WeakMap<Item, Item>();
  private readonly carets = new WeakMap<readonly Effect[], Item>();

  /** Brought back while their delete was unsaved, so it may yet turn out to be a repeat. */
  private restoredEarly: Item[] = [];

  constructor(private readonly message: Message) {}

  get canUndo(): boolean {
    return this.done.length > 0;
  }

  get canRedo(): boolean {
    return this.undone.length > 0;
  }

  /** With `join`, these effects are undone together with the last ones. `caret` is where undo leaves it. */
  record(effects: readonly Effect[], join: boolean, caret?: Item): void {
    // The first line's marker stays once it is there, since others may have styled it too.
    const own = effects.filter(({ kind, items }) => kind !== "insert" || !isStandIn(items[0]));
    if (own.length === 0) return;
    const last = join ? this.done.pop() : undefined;
    const group = [...(last ?? []), ...own];
    this.done.push(group);
    const start = last ? this.carets.get(last) : caret;
    if (start) this.carets.set(group, start);
    if (this.done.length > MAX_GROUPS) this.done.shift();
    this.undone.length = 0;
  }

  /** Returns the item that the caret belongs after, if anything changed. */
  undo(edits: Edits): Item | undefined {
    const { items } = this.message;
    const [start] = items.slice(0, 1);
    const size = items.size;
    const caret = this.revert(edits, this.done, this.undone);
    // A first line without a marker would go with its last character, and the next take its place.
    const isEmptied = start?.deleted && start.char !== LINE_MARKER && items.size === size;
    const [next] = items.slice(0, 1);
    if (isEmptied && next?.char === LINE_MARKER && !next.isFirstMarker)
      addLeadingMarker(edits, this.message, NO_ATTRIBUTES);
    return caret;
  }

  redo(edits: Edits): Item | undefined {
    return this.revert(edits, this.undone, this.done);
  }

  /** Whether this author's edits have crossed someone else's in a way that `reconcile` corrects. */
  needsReconciling(author: string): boolean {
    this.restoredEarly = this.restoredEarly.filter((item) => item.deletion);
    return this.restoredEarly.some(isRepeat) || this.displacedMarkersOf(author).length > 0;
  }

  /** Takes back text that was not this writer's to restore, and puts the first line's marker first. */
  reconcile(edits: Edits, author: string): void {
    const surplus = this.restoredEarly.filter(isRepeat).map((item) => this.latest(item));
    this.restoredEarly = this.restoredEarly.filter((item) => !isRepeat(item));
    const displaced = this.displacedMarkersOf(author);
    for (const marker of displaced) {
      const heir = handOver(edits, this.message, marker);
      if (heir) this.copies.set(marker, heir);
    }
    edits.delete(this.message, [...surplus, ...displaced]);
  }

  /** The author's own, and those that the author has pushed into a later line. */
  private displacedMarkersOf(author: string): Item[] {
    return displacedMarkers(this.message).filter(
      (item) => item.author === author || laterLineOf(this.message, item)?.author === author,
    );
  }

  private revert(edits: Edits, from: Effect[][], to: Effect[][]): Item | undefined {
    const start = edits.effects.length;
    const group = from.pop() ?? [];
    for (const effect of group.toReversed()) this.invert(edits, effect);
    const effects = edits.effects.slice(start).filter((effect) => effect.items.length > 0);
    if (effects.length > 0) to.push(effects);
    const caret = this.carets.get(group);
    return caret ? this.latest(caret) : effects.at(-1)?.items.at(-1);
  }

  private invert(edits: Edits, effect: Effect): void {
    const items = effect.items.map((item) => this.latest(item));
    if (effect.kind === "format") this.restoreAttributes(edits, items, effect);
    else if (effect.kind === "insert") edits.delete(this.message, items);
    else this.reinsert(edits, items);
  }

  /** Each stretch goes back beside its own tombstones, around what others typed in between. */
  private reinsert(edits: Edits, deleted: readonly Item[]): void {
    const own = deleted.filter((item) => !isRepeat(item));
    this.restoredEarly = this.restoredEarly.concat(own.filter((item) => item.deletion));
    for (const { items } of stretchesOf(this.message, own)) {
      // A line that was first may come back below another, and must still start a line there.
      const spans = spansOf(items).map(({ text, attributes }) => ({
        text,
        attributes: attributes.has("first") ? patched(attributes, NOT_FIRST) : attributes,
      }));
      const copies = edits.insert(this.message, items.at(-1), spans);
      items.forEach((item, i) => this.copies.set(item, copies[i] ?? item));
    }
  }

  private restoreAttributes(
    edits: Edits,
    items: readonly Item[],
    { before, patch }: Effect & { kind: "format" },
  ): void {
    for (const [key, value] of patch) {
      if (NOT_FIRST.has(key)) continue;
      const byOldValue = new Map<string, Item[]>();
      items.forEach((item, i) => {
        // Someone else's later value stands.
        if ((item.attributes.get(key) ?? "") !== value) return;
        const old = before[i]?.get(key) ?? "";
        const group = byOldValue.get(old) ?? [];
        group.push(item);
        byOldValue.set(old, group);
      });
      for (const [old, group] of byOldValue) {
        edits.format(this.message, group, new Map([[key, old]]));
      }
    }
  }

  private latest(item: Item): Item {
    const copy = this.copies.get(item);
    return copy ? this.latest(copy) : item;
  }
}
