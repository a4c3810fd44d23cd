import { isAddress } from "../names";
import { type Attributes, NO_ATTRIBUTES, patcher, sameAttributes } from "./attributes";
import { banKey, isControl, lockKey, type Restriction, restrictionKey } from "./controls";
import { isGroup } from "./groups";
import { type Item, itemsOf, Masks } from "./item";
import { checkAttributes, checkRoom, checkText, LIMITS, stepBytes } from "./limits";
import type { LocalDocument, LocalOp } from "./local-document";
import { Message } from "./message";
import { randomId, type Role, ROLE_CHANGE_MARK, ROLES, type Span, type Step } from "./ops";
import { RESTORED } from "./restorations";

/** What one call did to a message's items, so that it can be undone. */
export type Effect =
  | { readonly kind: "insert" | "delete"; readonly items: readonly Item[] }
  | {
      readonly kind: "format";
      readonly items: readonly Item[];
      readonly before: readonly Attributes[];
      readonly patch: Attributes;
      /** Whether it has come back from the host. */
      readonly isSaved: () => boolean;
    };

/** Items at consecutive positions. */
export interface Stretch {
  readonly position: number;
  readonly items: Item[];
}

/**
 * Changes a document and collects the ops that say so. Edits name items, not positions, so they are
 * right even when the screen that they came from is behind the document.
 *
 * A call that no delta could hold, or that breaks a limit, throws before it changes anything.
 */
export class Edits {
  readonly ops: LocalOp[] = [];
  readonly effects: Effect[] = [];
  private hasEnded = false;

  constructor(
    readonly document: LocalDocument,
    private readonly author: string,
  ) {}

  /** Adds a message and its first text. */
  post(text: string, parent = 0): Message {
    const message = newMessage(this.author, parent);
    checkText(text);
    checkRoom(message, [...text].length);
    this.addMessage(message);
    this.insert(message, undefined, [{ text, attributes: NO_ATTRIBUTES }]);
    return message;
  }

  addMessage(message: Message): void {
    this.checkInTime();
    const { id, parent } = message;
    if (![id, parent].every(Number.isSafeInteger) || id < 1 || parent < 0)
      throw new RangeError("That is not a message's id.");
    if (this.document.message(id) || message.items.size > 0)
      throw new RangeError("Only a new message can be added.");
    this.document.addUnsaved(message);
    this.ops.push({ op: { kind: "addMessage", id: message.id, parent: message.parent } });
  }

  /** Deletes what this writer sees of the message. Concurrent typing and replies stay. */
  deleteMessage(message: Message): void {
    this.delete(message, message.items.slice());
    this.document.deleteUnsaved(message);
    this.ops.push({ op: { kind: "deleteMessage", id: message.id } });
  }

  /** If the document lists them and they have been removed meanwhile, the host refuses this. */
  setParticipant(address: string, role: Role): void {
    checkParticipant(address, role);
    if (address !== this.author && this.document.lists(address)) this.set({ op: ROLE_CHANGE_MARK });
    const creates = address === this.author && this.document.participants.size === 0;
    this.set({ op: { kind: "setParticipant", address, role } });
    if (creates) this.markHistory(false);
  }

  /** Says whether people may read what was deleted before they were added. Only an owner may. */
  shareHistory(shared: boolean): void {
    if (this.document.participants.get(this.author) !== "owner")
      throw new RangeError("Only an owner may share or hide a history.");
    this.setParticipant(this.author, "owner");
    this.markHistory(shared);
  }

  /** It counts only after its author makes themselves owner, which nobody else may. */
  private markHistory(shared: boolean): void {
    this.setAttribute(shared ? "history-shared" : "history-hidden", "");
  }

  /**
   * Says whether only owners may change a message. Only an owner may. As with a restriction or a
   * contributor, the host refuses it as "outdated" while a member's release is too old.
   */
  lock(message: Message, locked: boolean): void {
    this.control(lockKey(message.id), locked);
  }

  /** Says whether owners keep something to themselves. Only an owner may. */
  restrict(what: Restriction, restricted: boolean): void {
    this.control(restrictionKey(what), restricted);
  }

  /** Says whether the conversation's groups admit someone. Only an owner may. */
  ban(address: string, banned: boolean): void {
    this.control(banKey(address), banned);
  }

  private control(key: string, on: boolean): void {
    if (this.document.participants.get(this.author) !== "owner")
      throw new RangeError("Only an owner may lock, ban or restrict.");
    this.setAttribute(key, on ? "1" : "");
  }

  removeParticipant(address: string): void {
    checkAddress(address);
    this.set({ op: { kind: "removeParticipant", address } });
  }

  /** An empty value removes the key. */
  setAttribute(key: string, value: string): void {
    if (!isControl(key, value)) checkAttributes(new Map([[key, value]]));
    this.set({ op: { kind: "setAttribute", key, value } });
  }

  /** Inserts directly after `left`, or at the start. Returns the new items. */
  insert(message: Message, left: Item | undefined, spans: readonly Span[]): Item[] {
    this.checkInsert(message, left, spans);
    const wasGone = message.gone;
    const items = spans.flatMap(itemsOf);
    for (const item of items) {
      item.unsaved = true;
      item.author = this.author;
    }
    let position = message.items.positionAfter(left);
    message.items.insertAfter(left, items);
    for (const marked of pieces(items)) {
      const steps = spansOf(marked).map((span, i): Step => ({
        keep: i === 0 ? position : 0,
        kind: "insert",
        ...span,
      }));
      this.ops.push({ op: { kind: "edit", message: message.id, steps }, marked });
      position += marked.length;
    }
    this.effects.push({ kind: "insert", items });
    this.document.edited(message, wasGone);
    return items;
  }

  delete(message: Message, targets: readonly Item[]): void {
    const wasGone = message.gone;
    const items = this.liveOnes(message, targets);
    this.addRanges(message, items);
    for (const item of items) {
      message.items.delete(item);
      item.deletion = "unsaved";
    }
    this.effects.push({ kind: "delete", items });
    this.document.edited(message, wasGone);
  }

  format(message: Message, targets: readonly Item[], patch: Attributes): void {
    if (patch.size === 0) return;
    checkAttributes(patch);
    const items = this.liveOnes(message, targets);
    this.addRanges(message, items, patch);
    const before = items.map((it) => it.attributes);
    const apply = patcher(patch);
    for (const item of items) {
      item.masks ??= new Masks(item.attributes);
      item.attributes = apply(item.attributes);
      for (const key of patch.keys()) item.masks.set(key, (item.masks.get(key) ?? 0) + 1);
      item.masks.made++;
    }
    const masks = items.at(-1)?.masks;
    const turn = masks?.made ?? 0;
    const isSaved = () => !masks || masks.confirmed >= turn;
    this.effects.push({ kind: "format", items, before, patch, isSaved });
    message.items.crossings.formattedHere(items);
    this.document.edited(message, message.gone);
  }

  /** Says that the next insert is a copy of these deleted items. */
  announceCopy(message: Message, items: readonly Item[]): void {
    this.checkOwn(message, items);
    if (!items.every((item) => item.deleted)) throw new RangeError("That item is not deleted.");
    this.addRanges(message, items, RESTORED);
  }

  /** The ops have been taken, so a later call would never be sent. */
  end(): void {
    this.hasEnded = true;
  }

  private checkInTime(): void {
    if (this.hasEnded) throw new Error("Edits must be made before their `edit` call returns.");
  }

  private checkOwn(message: Message, items: readonly Item[]): void {
    this.checkInTime();
    if (this.document.message(message.id) !== message)
      throw new RangeError("That message is not of this document, which may have been reloaded.");
    if (!message.items.hasAll(items)) throw new RangeError("That item is not of this message.");
  }

  private checkInsert(message: Message, left: Item | undefined, spans: readonly Span[]): void {
    this.checkOwn(message, left ? [left] : []);
    for (const span of spans) {
      checkText(span.text);
      checkAttributes(span.attributes);
      if ([...span.attributes.values()].includes(""))
        throw new RangeError("An inserted attribute must have a value.");
    }
    checkRoom(
      message,
      spans.reduce((sum, span) => sum + [...span.text].length, 0),
    );
  }

  /** Each once, however often it is named. */
  private liveOnes(message: Message, targets: readonly Item[]): Item[] {
    this.checkOwn(message, targets);
    return [...new Set(targets)].filter((item) => !item.deleted);
  }

  private set(local: LocalOp): void {
    this.checkInTime();
    this.document.setUnsaved(local.op);
    this.ops.push(local);
  }

  /** Makes the ops that format the items with `patch` or, without one, delete them. */
  private addRanges(message: Message, items: readonly Item[], patch?: Attributes): void {
    const stretches = stretchesOf(message, items);
    const stepsPerOp = Math.ceil(LIMITS.opBytes / stepBytes(patch ?? NO_ATTRIBUTES));
    for (let from = 0; from < stretches.length; from += stepsPerOp) {
      const part = stretches.slice(from, from + stepsPerOp);
      let position = 0;
      const steps = part.map((stretch): Step => {
        const range = { keep: stretch.position - position, count: stretch.items.length };
        position = stretch.position + range.count;
        return patch
          ? { ...range, kind: "format", attributes: patch }
          : { ...range, kind: "delete" };
      });
      const marked = part.flatMap((stretch) => stretch.items);
      this.ops.push({ op: { kind: "edit", message: message.id, steps }, marked });
    }
  }
}

export function checkParticipant(address: string, role: Role): void {
  checkAddress(address);
  if (role === "owner" && isGroup(address)) throw new RangeError("A group cannot be an owner.");
  if (!ROLES.includes(role)) throw new RangeError(`A role is one of ${ROLES.join(", ")}.`);
}

function checkAddress(address: string): void {
  if (!isAddress(address) && !isGroup(address))
    throw new RangeError("An address must be a lower-case name@domain.");
}

/** A message that is in no document until `Edits.addMessage` adds it. */
export function newMessage(author: string, parent: number): Message {
  return new Message({ id: randomId(), parent, author, timeMs: Date.now() });
}

/** Sorts a message's items and groups the neighbours. */
export function stretchesOf(message: Message, items: readonly Item[]): Stretch[] {
  const placed = message.items.placed(items).sort((a, b) => a.position - b.position);
  const stretches: Stretch[] = [];
  for (const { item, position } of placed) {
    const last = stretches.at(-1);
    if (last && last.position + last.items.length === position) last.items.push(item);
    else stretches.push({ position, items: [item] });
  }
  return stretches;
}

export function spansOf(items: readonly Item[]): Span[] {
  const spans: { text: string; attributes: Attributes }[] = [];
  for (const { char, attributes } of items) {
    const last = spans.at(-1);
    if (last && sameAttributes(last.attributes, attributes)) last.text += char;
    else spans.push({ text: char, attributes });
  }
  return spans;
}

/** Splits a large insert so that each piece fits a delta. */
function pieces(items: readonly Item[]): Item[][] {
  const result: Item[][] = [];
  let piece: Item[] = [];
  let bytes = 0;
  for (const item of items) {
    if (bytes >= LIMITS.opBytes) {
      result.push(piece);
      piece = [];
      bytes = 0;
    }
    if (item.attributes !== piece.at(-1)?.attributes) bytes += stepBytes(item.attributes);
    bytes += 4;
    piece.push(item);
  }
  return piece.length > 0 ? [...result, piece] : result;
}
