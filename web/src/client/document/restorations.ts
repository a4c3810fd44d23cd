// A deleted item never comes back, so undo inserts a copy. Just before that it formats the deleted
// items with RESTORED, which changes nothing, and tells other editors whose text the copy is.
import { attributesOf } from "./attributes";
import type { Item } from "./item-list";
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

  /** There are two if two people have restored it at once, until one takes theirs back. */
  copiesOf(item: Item): readonly Item[] {
    return this.copies.get(item) ?? [];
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
      else this.copies.set(original, [...this.copiesOf(original), copy]);
    }
    if (due.next >= due.items.length) this.announced.delete(author);
  }

  /** After a leap, which may have passed over the copies. */
  expectNone(): void {
    this.announced.clear();
  }
}
