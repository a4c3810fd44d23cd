import { Edits } from "./edits";
import type { Item } from "./item";
import type { LocalDocument, LocalOp } from "./local-document";
import { Message } from "./message";
import type { Change, Op, Step } from "./ops";
import { announcesCopy } from "./restorations";

export interface UnsavedDelta {
  readonly baseVersion: number;
  readonly ops: readonly Op[];
}

/** The versions that lead up to a document, since the oldest base of the deltas to put into it. */
export interface RecentHistory {
  readonly after: number;
  readonly changes: readonly Change[];
}

/**
 * Puts a writer's unsaved deltas back into a document that lacks them, where the host will put them.
 *
 * A delta's positions count the items of its base version, and its writer's own. A snapshot does not
 * say which those are, but the changes since do.
 */
export class UnsavedDeltas {
  /** For each message, the items that the last delta's writer saw, deleted ones included. */
  private readonly seen = new Map<Message, { baseVersion: number; items: Item[] }>();
  private readonly versions = new Map<Message, ReadonlyMap<Item, number>>();

  constructor(
    private readonly document: LocalDocument,
    private readonly history: RecentHistory,
    private readonly by: Pick<Change, "author" | "writer">,
  ) {}

  /** Give them in order. Returns the ops to confirm when the delta's entry comes. */
  apply({ baseVersion, ops }: UnsavedDelta): LocalOp[] {
    const { author } = this.by;
    const edits = new Edits(this.document, author);
    for (const op of ops) {
      if (op.kind === "edit") {
        this.edit(edits, this.message(op.message), baseVersion, op.steps);
      } else if (op.kind === "addMessage") {
        edits.addMessage(new Message({ id: op.id, parent: op.parent, author, timeMs: Date.now() }));
      } else if (op.kind === "deleteMessage") {
        this.document.deleteUnsaved(this.message(op.id));
        edits.ops.push({ op });
      } else {
        this.document.setUnsaved(op);
        edits.ops.push({ op });
      }
    }
    return edits.ops;
  }

  /** After the last delta: what that one had not seen arrives now, as far as its writer knows. */
  noteArrivals(): void {
    for (const [message, { baseVersion }] of this.seen)
      for (const [first, version] of this.versions.get(message) ?? [])
        if (version > baseVersion) message.items.arrivals.push({ first, count: 1 });
  }

  private edit(edits: Edits, message: Message, baseVersion: number, steps: readonly Step[]): void {
    const seen = this.seenAt(message, baseVersion);
    let position = 0;
    for (const step of steps) {
      position += step.keep;
      if (position + (step.kind === "insert" ? 0 : step.count) > seen.length)
        throw new RangeError("An edit runs past its message's end.");
      if (step.kind === "insert") {
        const inserted = edits.insert(message, seen[position - 1], [step]);
        for (const item of inserted.concat(seen.splice(position))) seen.push(item);
        position += inserted.length;
        continue;
      }
      const items = seen.slice(position, (position += step.count));
      if (step.kind === "delete") edits.delete(message, items);
      else if (announcesCopy(step) && items.every((item) => item.deleted))
        edits.announceCopy(message, items);
      else edits.format(message, items, step.attributes);
    }
  }

  private seenAt(message: Message, baseVersion: number): Item[] {
    const versions = this.versions.get(message) ?? this.insertedByOthers(message);
    this.versions.set(message, versions);
    const known = this.seen.get(message);
    if (known && (known.baseVersion === baseVersion || versions.size === 0)) return known.items;
    const items = message.items.all().filter((item) => (versions.get(item) ?? 0) <= baseVersion);
    this.seen.set(message, { baseVersion, items });
    return items;
  }

  /** Undoes the history's inserts, newest first, to learn in which version each item came. */
  private insertedByOthers(message: Message): Map<Item, number> {
    const versions = new Map<Item, number>();
    const items = message.items.all();
    const { after, changes } = this.history;
    for (const [index, { author, writer, ops }] of [...changes.entries()].reverse()) {
      const isOwn = author === this.by.author && writer === this.by.writer;
      const inserts = ops.flatMap((op) =>
        op.kind === "edit" && op.message === message.id ? insertsOf(op.steps) : [],
      );
      for (const { position, count } of inserts.reverse())
        for (const item of items.splice(position, count))
          if (!isOwn) versions.set(item, after + index + 1);
    }
    return versions;
  }

  private message(id: number): Message {
    const message = this.document.message(id);
    if (!message) throw new RangeError(`There is no message ${id}.`);
    return message;
  }
}

function insertsOf(steps: readonly Step[]): { position: number; count: number }[] {
  let end = 0;
  return steps.flatMap((step) => {
    const count = step.kind === "insert" ? [...step.text].length : step.count;
    end += step.keep + count;
    return step.kind === "insert" ? { position: end - count, count } : [];
  });
}
