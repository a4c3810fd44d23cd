import type { Item } from "../document/item-list";
import type { EditEnd, LocalDocument } from "../document/local-document";
import type { Message } from "../document/message";
import type { Change } from "../document/ops";
import type * as wire from "../generated/lattice/client_pb";

const EXPIRY_MS = 12_000;
const SWEEP_MS = 1000;
const MAX_PEERS = 2000;

/** A selection. Each end is the item on its left, or undefined at the start of the message. */
export interface Place {
  readonly message: Message;
  readonly anchor: Item | undefined;
  readonly head: Item | undefined;
}

/** Another writer who has the conversation open. */
export interface Peer {
  readonly author: string;
  readonly writer: number;
  readonly place: Place | undefined;
  /** The writer's last delta that `place` accounts for. */
  readonly number: number;
  readonly seenMs: number;
  readonly movedMs: number;
}

/** Who else is here, and where. An edit moves its writer's cursor, so typing needs no messages. */
export class Presence {
  private readonly byWriter = new Map<number, Peer>();
  private sweeper: ReturnType<typeof setTimeout> | undefined;

  constructor(private readonly expired: () => void) {}

  get peers(): Peer[] {
    return [...this.byWriter.values()];
  }

  receive(cursor: wire.Cursor, document: LocalDocument): void {
    const { author } = cursor;
    const writer = Number(cursor.writer);
    if (cursor.gone) {
      this.byWriter.delete(writer);
      return;
    }
    const now = Date.now();
    const known = this.byWriter.get(writer);
    const message = document.message(Number(cursor.message));
    const place = message && {
      message,
      anchor: message.items.beforeSaved(cursor.anchor),
      head: message.items.beforeSaved(cursor.head),
    };
    const number = Number(cursor.number);
    if (known && (number < known.number || samePlace(known.place, place))) {
      this.put({ ...known, seenMs: now });
    } else {
      this.put({ author, writer, place, number, seenMs: now, movedMs: now });
    }
  }

  edited({ author, writer, number, timeMs }: Change, { message, item }: EditEnd): void {
    const now = Date.now();
    // Old history, read while catching up, does not show that its writers are here.
    if (!this.byWriter.has(writer) && now - timeMs > EXPIRY_MS) return;
    const place = { message, anchor: item, head: item };
    this.put({ author, writer, place, number, seenMs: now, movedMs: now });
  }

  clear(): void {
    this.byWriter.clear();
    clearTimeout(this.sweeper);
    this.sweeper = undefined;
  }

  private put(peer: Peer): void {
    if (this.byWriter.size >= MAX_PEERS && !this.byWriter.has(peer.writer)) return;
    this.byWriter.set(peer.writer, peer);
    this.sweeper ??= setTimeout(() => this.sweep(), SWEEP_MS);
  }

  private sweep(): void {
    const silent = this.peers.filter((peer) => Date.now() - peer.seenMs > EXPIRY_MS);
    for (const peer of silent) this.byWriter.delete(peer.writer);
    this.sweeper = this.byWriter.size > 0 ? setTimeout(() => this.sweep(), SWEEP_MS) : undefined;
    if (silent.length > 0) this.expired();
  }
}

/** The same place in a copy that `withoutUnsaved` has made, if its message is there. */
export function placeIn(copy: LocalDocument, { message, anchor, head }: Place): Place | undefined {
  const target = copy.message(message.id);
  const itemFor = (item: Item | undefined) =>
    target?.items.heirOf(anchor === head ? message.items.pastBackspaces(item) : item);
  return target && { message: target, anchor: itemFor(anchor), head: itemFor(head) };
}

export function samePlace(a: Place | undefined, b: Place | undefined): boolean {
  return a?.message === b?.message && a?.anchor === b?.anchor && a?.head === b?.head;
}
