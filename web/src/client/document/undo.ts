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
import { type Item, LINE_MARKER } from "./item";
import { checkRoom } from "./limits";
import { followText } from "./mending";
import { silenced } from "./mentions";
import type { Message } from "./message";
import { NOT_RESTORED } from "./restorations";

const MAX_GROUPS = 200;

let lastTurn = 0;

const isRepeat = (item: Item) => item.deletion === "repeated";

/** Whether some of these effects wait for the host, and no part of them has taken effect there. */
function areUnsaved(effects: readonly Effect[]): boolean {
  const states = effects.flatMap((effect) => {
    if (effect.kind === "format") return !effect.isSaved();
    return effect.kind === "insert"
      ? effect.items.map((item) => item.unsaved)
      : effect.items.filter((item) => !isRepeat(item)).map((item) => item.deletion === "unsaved");
  });
  return states.length > 0 && !states.includes(false);
}

/** What can be undone and redone since a message's last erasure. */
interface Steps {
  erasures: number;
  readonly done: Effect[][];
  readonly undone: Effect[][];
  /** The undos that may yet be refused, oldest first, each with the group that it took back. */
  undos: { group: Effect[]; effects: readonly Effect[] }[];
}

/**
 * Undo and redo of one writer's own edits to one message. It remembers items, so whatever others
 * have done among them stays as it is.
 *
 * When two people delete the same text at once, the delete that the host ordered first is the one
 * that removed it, and only its undo brings the text back.
 *
 * An erasure of the message ends all steps from before it.
 */
export class UndoHistory {
  private lastSteps: Steps | undefined;
  /** A deleted item never comes back. Undo inserts a copy, which older effects then refer to. */
  private readonly copies = new WeakMap<Item, Item>();
  /** The deleted items on the right and the left of text that was typed in their place. */
  private readonly parted = new WeakMap<Item, Item>();
  /** Those that had no style when they were inserted. */
  private readonly plainMarkers = new WeakSet<Item>();
  private readonly carets = new WeakMap<readonly Effect[], Item>();
  /** The order in which the groups were begun. */
  private readonly turns = new WeakMap<readonly Effect[], number>();

  /** Brought back while their delete was unsaved, so it may yet turn out to be a repeat. */
  private restoredEarly: Item[] = [];
  /** Copies that were not this writer's to make. If it had deleted them too, undo leaves them so. */
  private readonly takenBack = new WeakSet<Item>();

  constructor(private readonly message: Message) {}

  /** Notes that the writer asks now for an edit which `recordLate` will record. */
  static takeTurn(): number {
    return ++lastTurn;
  }

  private get steps(): Steps {
    const { erasures } = this.message;
    if (this.lastSteps?.erasures !== erasures)
      this.lastSteps = { erasures, done: [], undone: [], undos: [] };
    return this.lastSteps;
  }

  private get done(): Effect[][] {
    return this.steps.done;
  }

  private get undone(): Effect[][] {
    return this.steps.undone;
  }

  get canUndo(): boolean {
    return this.done.length > 0;
  }

  /** Whether an edit that was asked for at this turn is later than the one that `undo` would take back. */
  endsBefore(turn: number): boolean {
    return (this.turns.get(this.done.at(-1) ?? []) ?? 0) < turn;
  }

  get canRedo(): boolean {
    return this.undone.length > 0;
  }

  /** With `join`, these effects are undone together with the last ones. `caret` is where undo leaves it. */
  record(effects: readonly Effect[], join: boolean, caret?: Item): void {
    // The first line's marker stays once it is there, since others may have styled it too.
    const own = effects.filter(({ kind, items }) => kind !== "insert" || !isStandIn(items[0]));
    if (own.length === 0) return;
    for (const { kind, items } of own) if (kind === "insert") this.noteParting(items);
    this.noteEffects(own);
    const last = join ? this.done.pop() : undefined;
    const group = [...(last ?? []), ...own];
    this.done.push(group);
    this.turns.set(group, (last && this.turns.get(last)) ?? UndoHistory.takeTurn());
    const start = last ? this.carets.get(last) : caret;
    if (start) this.carets.set(group, start);
    if (this.done.length > MAX_GROUPS) this.done.shift();
    this.undone.length = 0;
  }

  /** These effects are undone by themselves, and only after all that was begun since their turn. */
  recordLate(effects: readonly Effect[], turn: number): void {
    const group = [...effects];
    const below = this.done.findLastIndex((it) => (this.turns.get(it) ?? 0) < turn);
    this.noteEffects(group);
    this.turns.set(group, turn);
    this.done.splice(below + 1, 0, group);
  }

  /** Returns the item that the caret belongs after, if anything changed. */
  undo(edits: Edits): Item | undefined {
    const { items } = this.message;
    const [start] = items.slice(0, 1);
    const size = items.size;
    const earlier = edits.effects.length;
    const group = this.done.at(-1) ?? [];
    const caret = this.revert(edits, this.done, this.undone);
    const effects = edits.effects.slice(earlier).filter((effect) => effect.items.length > 0);
    const { steps } = this;
    steps.undos = [...steps.undos, { group, effects }].filter((undo) => areUnsaved(undo.effects));
    this.keepStyles(edits, effects);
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

  /** The history of this message's copy in a document that a refusal has made: undo of what is saved. */
  carriedTo(message: Message): UndoHistory {
    const history = new UndoHistory(message);
    const savedPart = (effect: Effect): Effect => {
      const isDelete = effect.kind === "delete";
      const heirs = effect.items.map((item) => {
        const isRefused =
          effect.kind === "format" ? !effect.isSaved() : isDelete && item.deletion === "unsaved";
        const isSaved = !item.unsaved && !isRefused;
        return isSaved ? message.items.heirOf(isDelete ? item : this.latestSaved(item)) : undefined;
      });
      const items = heirs.filter((item) => item !== undefined);
      return effect.kind === "format"
        ? { ...effect, items, before: effect.before.filter((_, i) => heirs[i]) }
        : { ...effect, items };
    };
    const refused = this.steps.undos.filter(({ effects }) => areUnsaved(effects));
    for (const group of [...this.done, ...refused.map((undo) => undo.group).reverse()]) {
      const previous = history.done.at(-1);
      history.record(
        group.map(savedPart).filter(({ items }) => items.length > 0),
        false,
      );
      const heir = history.done.at(-1);
      if (heir && heir !== previous) history.turns.set(heir, this.turns.get(group) ?? 0);
    }
    // The copy may have been erased since it was made.
    history.steps.erasures = this.message.erasures;
    return history;
  }

  /** Whether this author's edits have crossed someone else's in a way that `reconcile` corrects. */
  needsReconciling(author: string): boolean {
    this.restoredEarly = this.restoredEarly.filter((item) => item.deletion);
    return (
      this.message.items.crossings.arePending ||
      this.restoredEarly.some(isRepeat) ||
      this.displacedMarkersOf(author).length > 0
    );
  }

  /**
   * Takes back text that was not this writer's to restore. Puts the first line's marker first, and a
   * style with its text.
   */
  reconcile(edits: Edits, author: string): void {
    for (const { copies, rivals } of this.message.items.crossings.surpluses.splice(0))
      if (!rivals.some((item) => item.deleted)) edits.delete(this.message, copies);
    const repeats = this.restoredEarly.filter(isRepeat);
    const surplus = repeats.map((item) => this.latest(item));
    for (const item of surplus) this.takenBack.add(item);
    for (const item of repeats) this.copies.delete(item);
    this.restoredEarly = this.restoredEarly.filter((item) => !isRepeat(item));
    const displaced = this.displacedMarkersOf(author);
    for (const marker of displaced) {
      const heir = handOver(edits, this.message, marker);
      if (heir) this.copies.set(marker, heir);
    }
    edits.delete(this.message, [...surplus, ...displaced]);

    const { styles } = this.message.items.crossings;
    for (const style of styles.values()) {
      const heir = followText(edits, this.message, style);
      if (heir) this.redirectFormats(style.marker, heir);
    }
    styles.clear();
  }

  private redirectFormats(marker: Item, heir: Item): void {
    for (const group of [...this.done, ...this.undone])
      for (const [i, effect] of group.entries())
        if (effect.kind === "format" && effect.items.includes(marker))
          group[i] = { ...effect, items: effect.items.map((it) => (it === marker ? heir : it)) };
  }

  /** Taking back an Enter at the start of a line leaves its text the style that it has got since. */
  private keepStyles(edits: Edits, effects: readonly Effect[]): void {
    const { items } = this.message;
    const isLive = (item: Item) => !item.deleted;
    const deleted = effects.flatMap(({ kind, items }) => (kind === "delete" ? items : []));
    const markers = new Set(deleted.filter((it) => it.char === LINE_MARKER && !it.isFirstMarker));
    const start = edits.effects.length;
    for (const marker of markers) {
      const text = items.next(marker, 1, (item) => isLive(item) || markers.has(item));
      if (!this.plainMarkers.has(marker) || !text || text.char === LINE_MARKER) continue;
      const above = items.next(marker, -1, isLive);
      if (above?.char === LINE_MARKER && patched(above.attributes, NOT_FIRST).size === 0)
        edits.format(this.message, [above], patched(marker.attributes, NOT_RESTORED));
    }
    this.undone.at(-1)?.push(...edits.effects.slice(start));
  }

  private noteEffects(effects: readonly Effect[]): void {
    const list = this.message.items;
    for (const { kind, items } of effects) {
      // A copy of what follows deleted text may say where that belongs.
      const last = kind === "delete" ? items.at(-1) : undefined;
      const right = last && list.next(last, 1, (item) => !item.deleted);
      list.restorations.follow(right ? [...items, right] : items);
    }
    for (const item of effects.flatMap(({ kind, items }) => (kind === "insert" ? items : [])))
      if (item.char === LINE_MARKER && item.attributes.size === 0) this.plainMarkers.add(item);
  }

  private noteParting(inserted: readonly Item[]): void {
    const { items } = this.message;
    const [first, last] = [inserted[0], inserted.at(-1)];
    const [left, right] = [first && items.next(first, -1), last && items.next(last, 1)];
    if (left?.deleted && right?.deleted) this.parted.set(right, left);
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
    const restored = new Map<Item, Item>();
    for (const effect of group.toReversed()) this.invert(edits, effect, restored);
    const effects = edits.effects.slice(start).filter((effect) => effect.items.length > 0);
    if (effects.length > 0) to.push(effects);
    this.turns.set(effects, this.turns.get(group) ?? 0);
    this.noteEffects(effects);
    const caret = this.carets.get(group);
    return caret ? this.latest(caret) : effects.at(-1)?.items.at(-1);
  }

  private invert(edits: Edits, effect: Effect, restored: Map<Item, Item>): void {
    const latest = () => effect.items.map((item) => this.latest(item));
    if (effect.kind === "format") this.restoreAttributes(edits, latest(), effect);
    else if (effect.kind === "insert") edits.delete(this.message, latest());
    else this.reinsert(edits, effect.items, restored);
  }

  /**
   * Each stretch goes back among its own tombstones, around what others typed in between.
   * `restored` has the copies that this undo has made so far, by their originals and by themselves.
   */
  private reinsert(edits: Edits, deleted: readonly Item[], restored: Map<Item, Item>): void {
    const own = deleted.filter((item) => !isRepeat(item) && !this.takenBack.has(item));
    this.restoredEarly = this.restoredEarly.concat(own.filter((item) => item.deletion));
    for (const { items } of stretchesOf(this.message, own)) {
      // A line that was first may come back below another, and must still start a line there.
      const spans = spansOf(items).map(({ text, attributes }) => ({
        text,
        attributes: silenced(patched(patched(attributes, NOT_FIRST), NOT_RESTORED)),
      }));
      checkRoom(this.message, items.length);
      edits.announceCopy(this.message, items);
      const copies = edits.insert(
        this.message,
        items[0] && (this.placeInCopy(items[0]) ?? this.placeFor(items[0], restored)),
        spans,
      );
      items.forEach((item, i) => {
        const copy = copies[i] ?? item;
        this.copies.set(item, copy);
        restored.set(item, copy).set(copy, copy);
      });
    }
  }

  /** What was one piece before it was typed over is one again, whatever follows the replacement. */
  private placeFor(first: Item, restored: ReadonlyMap<Item, Item>): Item {
    if (restored.size === 0) return first;
    const { items } = this.message;
    // Only the replacement that is being undone is passed over, not one from before.
    const hingeOf = (item: Item) => {
      const hinge = this.parted.get(item);
      return hinge && restored.has(hinge) ? hinge : undefined;
    };
    const isStop = (item: Item) => !item.deleted || restored.has(item) || !!hingeOf(item);
    const neighbour = hingeOf(first) ?? items.next(first, -1);
    const stop = hingeOf(first) ?? items.next(first, -1, isStop);
    const left = stop && !restored.has(stop) ? hingeOf(stop) : stop;
    const copy = left && restored.get(left);
    if (!copy) return first;
    const isParted = items.next(copy, 1, (item) => item === first || !!hingeOf(item)) !== first;
    return left === neighbour || isParted ? copy : first;
  }

  /** The place of an item that was missing from a piece when that was joined again on its left. */
  private placeInCopy(first: Item): Item | undefined {
    const { items } = this.message;
    const isCopiedSince = (item: Item) =>
      item.deletedAt > first.deletedAt && this.latest(item) !== item;
    const right = items.next(first, 1, (item) => !item.deleted || isCopiedSince(item));
    const copy = right && this.latest(right);
    const isPassed = copy && items.positionAfter(copy) < items.positionAfter(first);
    return isPassed ? items.next(copy, -1) : undefined;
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
        edits.format(this.message, group, silenced(new Map([[key, old]])));
      }
    }
  }

  private latestSaved(item: Item): Item {
    const own = this.copies.get(item);
    if (own) return own.unsaved ? item : this.latestSaved(own);
    const other = this.message.items.restorations.copiesOf(item).at(0);
    return other ? this.latestSaved(other) : item;
  }

  /** The item, or what stands for it now that this writer or another has restored it. */
  latest(item: Item): Item {
    const own = this.copies.get(item);
    if (own) return this.latest(own);
    const others = this.message.items.restorations.copiesOf(item).map((copy) => this.latest(copy));
    return others.find((copy) => !copy.deleted) ?? others[0] ?? item;
  }
}
