import type { Item } from "../document/item";
import type { EditEnd, LocalDocument } from "../document/local-document";
import type { Message } from "../document/message";
import type { Change } from "../document/ops";
import type * as wire from "../generated/lattice/client_pb";

const EXPIRY_MS = 12_000;
const SWEEP_MS = 1000;
const MAX_PEERS = 2000;
/** How far on each side of a caret the text is compared, to find it again in a snapshot. */
const CONTEXT_ITEMS = 64;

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
  /** Whether the server shows them. Otherwise they are known only by their typing. */
  readonly isShown: boolean;
  /** Both are by `performance.now`. */
  readonly seenMs: number;
  readonly movedMs: number;
}

/**
 * Who else is here, and where. An edit moves its writer's cursor, so typing needs no messages.
 * Cursors expire until the server sends its whole list, which a node of 0.5.0 never does.
 */
export class Presence {
  /** Whether cursors need no repeats, either way. */
  isLasting = false;
  private unshown = 0;
  /** The account's own writers that the server shows. With none, it is among the unshown. */
  private readonly own = new Set<bigint>();
  /** Until cursors have come, an update may be old history. */
  private isCurrent = false;
  private readonly byWriter = new Map<number, Peer>();
  private sweeper: ReturnType<typeof setTimeout> | undefined;

  constructor(private readonly expired: () => void) {}

  /** In a crowd, 32 at most, and those who type. */
  get peers(): Peer[] {
    return [...this.byWriter.values()];
  }

  /** How many other people are here, among `peers` or not. */
  get count(): number {
    const people = (peers: Peer[]) => new Set(peers.map(({ author }) => author)).size;
    const { peers } = this;
    const unshown = this.own.size > 0 ? this.unshown : this.unshown - 1;
    return Math.max(people(peers), people(peers.filter(({ isShown }) => isShown)) + unshown);
  }

  /** It leaves out the account's own cursors. */
  receive({ cursors, others, whole }: wire.Cursors, document: LocalDocument, me: string): void {
    if (others === undefined) this.doubt();
    this.isCurrent = true;
    this.isLasting ||= whole;
    this.unshown = others ?? 0;
    if (whole) {
      this.own.clear();
      const shown = new Set(cursors.map(({ writer }) => Number(writer)));
      for (const { writer } of this.peers) if (!shown.has(writer)) this.byWriter.delete(writer);
    }
    for (const cursor of cursors) {
      if (cursor.author !== me) this.move(cursor, document);
      else if (cursor.gone) this.own.delete(cursor.writer);
      else this.own.add(cursor.writer);
    }
  }

  edited({ author, writer, number }: Change, { message, item }: EditEnd, isLive: boolean): void {
    const known = this.byWriter.get(writer);
    // Old history, read while catching up, does not show that its writers are here.
    if (!known && !(isLive && this.isCurrent)) return;
    const now = performance.now();
    const place = { message, anchor: item, head: item };
    const isShown = known?.isShown ?? false;
    this.put({ author, writer, place, number, isShown, seenMs: now, movedMs: now });
  }

  /** The server may no longer say what becomes of them. */
  doubt(): void {
    const { isLasting } = this;
    this.isLasting = this.isCurrent = false;
    this.unshown = 0;
    if (isLasting) for (const peer of this.peers) this.put({ ...peer, seenMs: performance.now() });
  }

  clear(): void {
    this.byWriter.clear();
    this.doubt();
    clearTimeout(this.sweeper);
    this.sweeper = undefined;
  }

  private move(cursor: wire.Cursor, document: LocalDocument): void {
    const { author } = cursor;
    const writer = Number(cursor.writer);
    if (cursor.gone) {
      this.byWriter.delete(writer);
      return;
    }
    const now = performance.now();
    const known = this.byWriter.get(writer);
    const message = document.message(Number(cursor.message));
    const place = message && {
      message,
      anchor: message.items.beforeSaved(cursor.anchor),
      head: message.items.beforeSaved(cursor.head),
    };
    const number = Number(cursor.number);
    if (known && (number < known.number || samePlace(known.place, place))) {
      this.put({ ...known, isShown: true, seenMs: now });
    } else {
      this.put({ author, writer, place, number, isShown: true, seenMs: now, movedMs: now });
    }
  }

  private put(peer: Peer): void {
    if (this.byWriter.size >= MAX_PEERS && !this.byWriter.has(peer.writer)) return;
    this.byWriter.set(peer.writer, peer);
    if (this.mayExpire(peer)) this.sweeper ??= setTimeout(() => this.sweep(), SWEEP_MS);
  }

  private mayExpire({ isShown }: Peer): boolean {
    return !isShown || !this.isLasting;
  }

  private sweep(): void {
    const doubtful = this.peers.filter((peer) => this.mayExpire(peer));
    const silent = doubtful.filter((peer) => performance.now() - peer.seenMs > EXPIRY_MS);
    for (const peer of silent) this.byWriter.delete(peer.writer);
    this.sweeper =
      doubtful.length > silent.length ? setTimeout(() => this.sweep(), SWEEP_MS) : undefined;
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

/** The same place in a later snapshot, which has all its message's items. */
export function placeInSnapshot(
  snapshot: LocalDocument,
  { message, anchor, head }: Place,
): Place | undefined {
  const target = snapshot.message(message.id);
  if (!target || target.items.size < message.items.size) return undefined;
  const [old, later] = [message.items.all(), target.items.all()];
  const itemFor = (item: Item | undefined) =>
    later[positionAmong(later, old, message.items.positionAfter(item)) - 1];
  return { message: target, anchor: itemFor(anchor), head: itemFor(head) };
}

/**
 * Items never move, so a position grows by at most what others have added. A snapshot does not say
 * where they did, so this goes by the text around it, and most by that on its left.
 */
function positionAmong(later: readonly Item[], old: readonly Item[], position: number): number {
  const agreement = (shift: number, from: number, side: -1 | 1) => {
    let count = 0;
    for (let index = from; Math.abs(index - from) < CONTEXT_ITEMS; index += side) {
      const [was, is] = [old[index], later[index + shift]];
      if (was?.deleted === is?.deleted && (is?.deleted || was?.char === is?.char)) count++;
      else if (!was || !is?.deleted) break;
    }
    return count;
  };
  let best = { shift: 0, score: 0 };
  for (let shift = 0; shift <= later.length - old.length; shift++) {
    const score = 2 * agreement(shift, position - 1, -1) + agreement(shift, position, 1);
    if (score > best.score) best = { shift, score };
  }
  return position + best.shift;
}

export function samePlace(a: Place | undefined, b: Place | undefined): boolean {
  return a?.message === b?.message && a?.anchor === b?.anchor && a?.head === b?.head;
}
