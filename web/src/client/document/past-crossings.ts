// A page that closes before it hears of a crossing edit cannot put things right. The page that gets
// its stored deltas finds the same crossings in the history, once those deltas are saved.
import { isMarker, startsLine } from "./crossings";
import type { Item } from "./item";
import type { ItemList } from "./item-list";
import type { Change, Step } from "./ops";
import { announcesCopy } from "./restorations";
import type { RecentHistory } from "./unsaved-deltas";

/** A saved step, with the items that it acted on and the one on their left at the time. */
interface Act {
  readonly version: number;
  readonly change: Change;
  readonly step: Step;
  readonly items: readonly Item[];
  readonly left: Item | undefined;
}

/** The version that a change was made on, if it is one of the stored deltas. */
export type BaseOf = (change: Change) => number | undefined;

const styles = ({ step }: Act) => step.kind === "format" && !announcesCopy(step);

/** The recent history of one message. */
export class PastCrossings {
  private readonly acts: Act[];
  private readonly inserts = new Map<Item, Act>();
  private readonly deletes = new Map<Item, Act[]>();
  private readonly formats = new Map<Item, Act[]>();

  /** `saved` are the items that the message had at the history's end. */
  constructor(
    private readonly list: ItemList,
    message: number,
    saved: readonly Item[],
    history: RecentHistory,
  ) {
    this.acts = actsOf(message, [...saved], history);
    for (const act of this.acts) {
      for (const item of act.items) {
        if (act.step.kind === "insert") this.inserts.set(item, act);
        if (act.step.kind === "delete") addTo(this.deletes, item, act);
        if (styles(act) && isMarker(item)) addTo(this.formats, item, act);
      }
    }
  }

  /** Notes in the message's crossings what one writer's page would have. */
  note(baseOf: BaseOf): void {
    for (const [item, { change }] of this.inserts) item.author ??= change.author;
    for (const own of this.acts) {
      const base = baseOf(own.change);
      if (base === undefined) continue;
      const crosses = (other: Act) =>
        other.version > base && other.version < own.version && !isSameWriter(other, own);
      if (own.step.kind === "insert") {
        this.noteNewLine(own, crosses);
      } else if (styles(own)) {
        for (const marker of own.items.filter(isMarker)) this.noteStyle(own, marker, base);
      }
    }
    this.noteSurplus(({ change }) => baseOf(change) !== undefined);
  }

  /**
   * The writer restored text that someone else had deleted first. The copies may have stood
   * for long, so they stay if anyone has worked on them since, or deleted what may have been their twin.
   */
  private noteSurplus(isStored: (act: Act) => boolean): void {
    const surplus = new Set<Item | undefined>();
    const copies: Item[] = [];
    let since = Infinity;
    for (const { original, copy, act } of this.copiesBy(isStored)) {
      const place = this.deletes.get(original)?.findIndex((it) => isSameWriter(it, act)) ?? 0;
      if (place <= 0 && !surplus.has(original)) continue;
      surplus.add(copy);
      if (!copy.deleted) copies.push(copy);
      since = Math.min(since, act.version);
    }
    if (copies.length === 0) return;
    const others = this.acts.filter((act) => !isStored(act));
    const mayKeep = ({ step, items, left }: Act) =>
      step.kind === "delete" ||
      (step.kind === "insert" ? surplus.has(left) : items.some((item) => surplus.has(item)));
    if (others.some((act) => act.version > since && mayKeep(act))) return;
    const rivals = others
      .flatMap(({ step, items }) => (step.kind === "insert" ? items : []))
      .filter((item) => !this.deletes.has(item));
    this.list.crossings.surpluses.push({ copies, rivals });
  }

  /** Oldest first. A large copy's announcement may be in an earlier delta, which is not stored. */
  private *copiesBy(isStored: (act: Act) => boolean) {
    const stored = this.acts.find(isStored);
    let announced: Item[] = [];
    for (const act of this.acts) {
      if (!stored || !isSameWriter(act, stored)) continue;
      if (announcesCopy(act.step)) announced = announced.concat(act.items);
      if (act.step.kind !== "insert") continue;
      for (const [i, original] of announced.splice(0, act.items.length).entries()) {
        const copy = act.items[i];
        if (copy && isStored(act)) yield { original, copy, act };
      }
    }
  }

  /** The writer put a line marker between another and its text, while someone styled that one. */
  private noteNewLine(own: Act, crosses: (other: Act) => boolean): void {
    const heir = own.items.find(startsLine);
    if (!heir) return;
    const isOthers = (item: Item) => !item.deleted && !this.isBy(own, item);
    const marker = this.list.next(heir, -1, (item) => isOthers(item) || startsLine(item));
    const text = this.list.next(heir, 1, isOthers);
    if (!marker || !text) return;
    for (const style of this.formats.get(marker)?.filter(crosses) ?? [])
      this.part(style, marker, heir, text);
  }

  /** The writer styled a marker, while someone put another between it and its text. */
  private noteStyle(own: Act, marker: Item, base: number): void {
    const versionOf = (item: Item) => this.inserts.get(item)?.version ?? 0;
    const wasSeen = (item: Item) =>
      !item.unsaved && versionOf(item) <= (this.isBy(own, item) ? own.version : base);
    const text = this.list.next(marker, 1, (item) => !item.deleted && wasSeen(item));
    const heir = text && this.list.next(text, -1, (item) => item === marker || startsLine(item));
    if (heir && versionOf(heir) > base && versionOf(heir) < own.version && !this.isBy(own, heir))
      this.part(own, marker, heir, text);
  }

  /** The new marker was made like the old one, so it says what that was before the style. */
  private part({ step }: Act, marker: Item, heir: Item, text: Item): void {
    if (step.kind !== "format" || this.formats.has(heir)) return;
    this.list.crossings.noteStyle(marker, text, step.attributes, heir.attributes);
  }

  private isBy(own: Act, item: Item): boolean {
    const insert = this.inserts.get(item);
    return item.unsaved || (insert !== undefined && isSameWriter(insert, own));
  }
}

function addTo<Key>(groups: Map<Key, Act[]>, key: Key, act: Act): void {
  const group = groups.get(key) ?? [];
  groups.set(key, group);
  group.push(act);
}

function isSameWriter({ change: one }: Act, { change: other }: Act): boolean {
  return one.author === other.author && one.writer === other.writer;
}

/** Takes the inserts out of `items` again, newest first, so that each position counts the right ones. */
function actsOf(message: number, items: Item[], { after, changes }: RecentHistory): Act[] {
  const acts: Act[] = [];
  for (const [index, change] of [...changes.entries()].reverse())
    for (const op of change.ops.toReversed()) {
      if (op.kind !== "edit" || op.message !== message) continue;
      let end = 0;
      const placed = op.steps.map((step) => {
        const from = end + step.keep;
        end = from + (step.kind === "insert" ? [...step.text].length : step.count);
        return { step, from, to: end };
      });
      if (end > items.length) throw new RangeError("An edit runs past its message's end.");
      for (const { step, from, to } of placed.reverse()) {
        const left = items[from - 1];
        const own = step.kind === "insert" ? items.splice(from, to - from) : items.slice(from, to);
        acts.push({ version: after + index + 1, change, step, items: own, left });
      }
    }
  return acts.reverse();
}
