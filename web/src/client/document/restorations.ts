// A deleted item never comes back, so undo inserts a copy. Just before that it formats the deleted
// items with RESTORED, which changes nothing, and tells other editors whose text the copy is.
import { attributesOf } from "./attributes";
import type { Item } from "./item";
import type { Op, Step } from "./ops";

export const RESTORED = attributesOf({ restored: "1" });
export const NOT_RESTORED = attributesOf({ restored: "" });

export function announcesCopy(step: Step | undefined): boolean {
  return step?.kind === "format" && step.attributes.has("restored");
}

export function isAnnouncement(op: Op): boolean {
  return op.kind === "edit" && announcesCopy(op.steps[0]);
}

/** The copies that other writers have made of one message's items. */
export class Restorations {
  private readonly copies = new WeakMap<Item, Item[]>();
  /** By author, the items whose copies are to come, from `next` on. */
  private readonly announced = new Map<string, { items: Item[]; next: number }>();
  private readonly writers = new WeakMap<Item, string | undefined>();
  /** The items that an undo here may act on, and so must find the copies of. */
  private followed: WeakSet<Item> | undefined;
  /** Those of them that someone else has deleted, and nobody has copied. */
  private readonly missing = new Set<Item>();

  get followsAny(): boolean {
    return this.followed !== undefined;
  }

  get missesAny(): boolean {
    return this.missing.size > 0;
  }

  follow(items: readonly Item[]): void {
    for (const item of items) (this.followed ??= new WeakSet()).add(item);
  }

  /** Goes on looking for the copies of another list's item, for which `heir` stands here. */
  inherit(from: Restorations, item: Item, heir: Item): void {
    if (from.followed?.has(item)) this.follow([heir]);
    if (from.missing.has(item)) this.missing.add(heir);
  }

  /** Whether undo would have to look for a copy, if someone else deleted the item now. */
  wouldMiss(item: Item): boolean {
    return (!item.deleted || item.deletion === "unsaved") && this.followed?.has(item) === true;
  }

  /** Before the item is deleted. */
  deletedByOther(item: Item): void {
    if (this.wouldMiss(item)) this.missing.add(item);
  }

  /** There are two if two people have restored it at once, until one takes theirs back. */
  copiesOf(item: Item): readonly Item[] {
    return this.copies.get(item) ?? [];
  }

  /** Who inserted the item or, if it is a copy, its first original. */
  writerOf(item: Item): string | undefined {
    return this.writers.get(item) ?? item.author;
  }

  announce(author: string, items: readonly Item[]): void {
    const due = this.announced.get(author) ?? { items: [], next: 0 };
    this.announced.set(author, due);
    for (const item of items) due.items.push(item);
  }

  inserted(author: string, items: readonly Item[]): void {
    const due = this.announced.get(author);
    if (!due) return;
    for (const copy of items) {
      const original = due.items[due.next++];
      if (original?.char !== copy.char) due.next = Infinity;
      else this.pair(original, copy);
    }
    if (due.next >= due.items.length) this.announced.delete(author);
  }

  /** After a leap, which may have passed over the copies. */
  expectNone(): void {
    this.announced.clear();
  }

  private pair(original: Item, copy: Item): void {
    this.copies.set(original, [...this.copiesOf(original), copy]);
    this.missing.delete(original);
    if (this.followed?.has(original)) this.followed.add(copy);
    this.writers.set(copy, this.writerOf(original));
  }
}
