import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import {
  type Content,
  ContentSchema,
  type Participant,
  type Unseen,
} from "../generated/lattice/document_pb";
import { type Attributes, patched } from "./attributes";
import { decodeAttributes, decodeRole, encodeAttributes, encodeRole } from "./codec";
import type { Item } from "./item";
import { Message } from "./message";
import { type Change, isErasure, isServer, type Op, type Role, type Run } from "./ops";

/** The highest rule level that this client knows. */
export const NEWEST_LEVEL = 2;

/** An op that was applied here, with the items that it marked. */
export interface LocalOp {
  readonly op: Op;
  readonly marked?: readonly Item[];
}

/** Where an edit ended, which is where its writer's caret is. */
export interface EditEnd {
  readonly message: Message;
  readonly item: Item | undefined;
}

/**
 * A conversation as one writer sees it: some version of the host's, plus the writer's unsaved ops.
 *
 * Incoming ops are never transformed against unsaved ones. Unsaved items and formats are marked
 * instead, and incoming positions skip the marks, so the cost does not grow with the backlog.
 */
export class LocalDocument {
  /** Grows when the tree of messages, the participants or the attributes change. */
  outlineRevision = 0;
  /** The sum of its messages' `erasures`. What was derived from earlier text must not outlast a rise. */
  erasures = 0;
  /** By key, another writer's last op on an attribute that an unsaved op here went on to replace. */
  readonly overruled = new Map<string, { readonly value: string }>();
  /** Set while `participants` lacks some: how many the snapshot had, and up to which address it has all. */
  omitted: { readonly count: number; readonly listedThrough: string } | undefined;
  private readonly byId = new Map<number, Message>();
  private readonly savedMessages: Message[] = [];
  private readonly unsavedMessages = new Set<Message>();
  /** The messages that are deleted only here. */
  private readonly unsavedDeletions = new Set<Message>();
  private savedSettings = new Settings();
  private readonly unsavedSettings: Op[] = [];
  /** The last of those for each participant. */
  private readonly unsavedByAddress = new Map<string, Op>();
  /** The saved and the unsaved settings together. Made when it is next read, since one delta may change thousands. */
  private merged: Settings | undefined;
  /** What a snapshot brings is no news. What later leaps bring is. */
  private isLoaded = false;

  /** Reads a lattice.document.Content. */
  static load(bytes: Uint8Array): LocalDocument {
    const document = new LocalDocument();
    document.leap(bytes, [], []);
    document.isLoaded = true;
    return document;
  }

  get participants(): ReadonlyMap<string, Role> {
    return this.settings.participants;
  }

  get attributes(): ReadonlyMap<string, string> {
    return this.settings.attributes;
  }

  /** The rule level under which the host judges the next delta. */
  get level(): number {
    return this.savedSettings.level;
  }

  /** In the host's order. Unsaved ones come last, where the host will put them. */
  get messages(): Message[] {
    return [...this.savedMessages, ...this.unsavedMessages];
  }

  message(id: number): Message | undefined {
    return this.byId.get(id);
  }

  /** As `participants.has`, but quick amid many changes. */
  lists(address: string): boolean {
    const op = this.unsavedByAddress.get(address);
    return op ? op.kind === "setParticipant" : this.savedSettings.participants.has(address);
  }

  /** As they are at the version that it holds. */
  addParticipants(participants: readonly Pick<Participant, "address" | "role">[]): void {
    for (const { address, role } of participants)
      this.savedSettings.participants.set(address, decodeRole(role));
    this.settingsChanged();
  }

  /** Whether an op on this participant, made here, has yet to come back from the host. */
  awaits(address: string): boolean {
    return this.unsavedByAddress.has(address);
  }

  /** Applies another writer's change. Returns where its last edit ended. */
  applyRemote(change: Change): EditEnd | undefined {
    const { author, timeMs, ops } = change;
    let end: EditEnd | undefined;
    for (const op of ops) {
      if (op.kind === "edit") {
        const message = this.require(op.message);
        const wasGone = message.gone;
        end = { message, item: message.items.applyRemote(op.steps, author) };
        message.lastEdited = end.item;
        this.edited(message, wasGone);
      } else if (op.kind === "addMessage") {
        this.addSaved(new Message({ id: op.id, parent: op.parent, author, timeMs }));
      } else if (op.kind === "deleteMessage") {
        this.markDeleted(this.require(op.id));
        if (isErasure(change)) this.noteErasure(this.require(op.id));
      } else {
        if (op.kind === "setAttribute" && this.awaitsAttribute(op.key))
          this.overruled.set(op.key, op);
        // The attribute alone proves nothing, since any editor can set it.
        if (op.kind === "setAttribute" && op.key === "rules" && isServer(author))
          this.savedSettings.level++;
        this.savedSettings.apply(op);
        this.settingsChanged();
      }
    }
    return end;
  }

  noteErasure(message: Message): void {
    message.erasures++;
    this.erasures++;
  }

  /** Whether the op that adds a message has yet to come back from the host. */
  awaitsMessage(message: Message): boolean {
    return this.unsavedMessages.has(message);
  }

  /** Clears the marks of the writer's oldest unsaved ops, when their entry comes in its turn. */
  confirm(ops: readonly LocalOp[], timeMs: number): void {
    for (const { op, marked = [] } of ops) {
      if (op.kind === "edit") {
        const { items } = this.require(op.message);
        const [step] = op.steps;
        if (step?.kind === "insert") for (const item of marked) items.markSaved(item);
        if (step?.kind === "delete")
          for (const item of marked) if (item.deletion === "unsaved") item.deletion = undefined;
        if (step?.kind === "format") for (const item of marked) unmask(item, step.attributes);
      } else if (op.kind === "addMessage") {
        const message = this.require(op.id);
        message.timeMs = timeMs;
        this.unsavedMessages.delete(message);
        this.addSaved(message);
      } else if (op.kind === "deleteMessage") {
        this.unsavedDeletions.delete(this.require(op.id));
      } else {
        const confirmed = this.unsavedSettings.shift();
        if ("address" in op && this.unsavedByAddress.get(op.address) === confirmed)
          this.unsavedByAddress.delete(op.address);
        this.savedSettings.apply(op);
      }
    }
  }

  /**
   * Moves to a later version at once, given its content, the items that are new here, and the
   * writer's ops that it holds. Returns the ids of the messages whose items changed.
   */
  leap(bytes: Uint8Array, unseen: readonly Unseen[], confirmed: readonly LocalOp[]): number[] {
    const content = fromBinary(ContentSchema, bytes);
    const known = this.savedMessages.length;
    this.confirm(confirmed, 0);
    // Other people's new messages may stand between this writer's.
    this.savedMessages.length = known;
    const { participants, attributes } = this.savedSettings;
    participants.clear();
    attributes.clear();
    this.omitted = undefined;
    this.addParticipants(content.participants);
    for (const { key, value } of content.attributes) attributes.set(key, value);
    this.savedSettings.level = content.level || 1;
    this.settingsChanged();

    const counts = new Map(unseen.map(({ message, counts }) => [message, counts]));
    const edited: number[] = [];
    for (const [index, target] of content.messages.entries()) {
      const { parent, author, timeMs } = target;
      const id = Number(target.id);
      const lacksAll = this.isLoaded && !this.byId.has(id);
      const message =
        this.byId.get(id) ?? new Message({ id, parent: Number(parent), author, timeMs: 0 });
      message.timeMs = Number(timeMs);
      if (index >= known) this.addSaved(message);
      if (target.deleted && (!message.deleted || this.unsavedDeletions.has(message)))
        this.markDeleted(message);
      if (message.leap(runsOf(target), lacksAll ? [0, Infinity] : (counts.get(target.id) ?? []))) {
        message.revision++;
        edited.push(id);
      }
    }
    return edited;
  }

  /** Whether that leap may restore or move text that an undo here acts on. It would not say so. */
  mayHideCopies(bytes: Uint8Array, unseen: readonly Unseen[], held: readonly LocalOp[]): boolean {
    const followed = unseen.filter(
      ({ message, counts }) => counts.length > 1 && this.message(Number(message))?.isFollowed,
    );
    if (followed.length === 0) return false;
    const { messages } = fromBinary(ContentSchema, bytes);
    const saved = new Set(
      held.flatMap(({ op, marked = [] }) =>
        op.kind === "edit" && op.steps[0]?.kind === "insert" ? marked : [],
      ),
    );
    return followed.some(({ message, counts }) => {
      const target = messages.find(({ id }) => id === message);
      const { items } = this.require(Number(message));
      return target && items.mayHideCopies(runsOf(target), counts, saved);
    });
  }

  /** A new document: the host's version that this one holds beneath the writer's ops. */
  withoutUnsaved(): LocalDocument {
    const document = new LocalDocument();
    document.savedSettings = new Settings(this.savedSettings);
    document.omitted = this.omitted;
    document.erasures = this.erasures;
    for (const message of this.savedMessages) {
      const copy = message.withSavedItems();
      copy.deleted = message.deleted && !this.unsavedDeletions.has(message);
      copy.editors = message.editors;
      copy.changedMs = message.changedMs;
      copy.erasures = message.erasures;
      document.addSaved(copy);
    }
    return document;
  }

  /** The lattice.document.Content. With nothing unsaved, it equals the servers' byte for byte. */
  content(): Uint8Array {
    const participants = [...this.participants]
      .map(([address, role]) => ({ address, role: encodeRole(role) }))
      .sort((a, b) => (a.address < b.address ? -1 : 1));
    const messages = this.messages.map(({ id, parent, author, timeMs, deleted, runs }) => ({
      id: BigInt(id),
      parent: BigInt(parent),
      author,
      timeMs: BigInt(timeMs),
      deleted,
      runs: runs.map((run) => ({ ...run, attributes: encodeAttributes(run.attributes) })),
    }));
    const attributes = encodeAttributes(this.attributes);
    const level = this.level > 1 ? this.level : 0;
    return toBinary(
      ContentSchema,
      create(ContentSchema, { participants, attributes, messages, level }),
    );
  }

  // The rest is for Edits, which makes the ops that go with these changes.

  addUnsaved(message: Message): void {
    this.byId.set(message.id, message);
    this.unsavedMessages.add(message);
    this.outlineRevision++;
  }

  setUnsaved(op: Op): void {
    this.unsavedSettings.push(op);
    if ("address" in op) this.unsavedByAddress.set(op.address, op);
    this.settingsChanged();
  }

  deleteUnsaved(message: Message): void {
    const isUnsaved = !message.deleted || this.unsavedDeletions.has(message);
    this.markDeleted(message);
    if (isUnsaved) this.unsavedDeletions.add(message);
  }

  edited(message: Message, wasGone: boolean): void {
    message.revision++;
    if (message.gone !== wasGone) this.outlineRevision++;
  }

  private awaitsAttribute(key: string): boolean {
    return this.unsavedSettings.some((op) => op.kind === "setAttribute" && op.key === key);
  }

  private markDeleted(message: Message): void {
    this.unsavedDeletions.delete(message);
    message.deleted = true;
    message.revision++;
    this.outlineRevision++;
  }

  private addSaved(message: Message): void {
    this.byId.set(message.id, message);
    this.savedMessages.push(message);
    this.outlineRevision++;
  }

  private get settings(): Settings {
    if (!this.merged) {
      this.merged = new Settings(this.savedSettings);
      for (const op of this.unsavedSettings) this.merged.apply(op);
    }
    return this.merged;
  }

  private settingsChanged(): void {
    this.merged = undefined;
    this.outlineRevision++;
  }

  private require(id: number): Message {
    const message = this.byId.get(id);
    if (!message) throw new RangeError(`There is no message ${id}.`);
    return message;
  }
}

/** All of a conversation but its messages. The last op on a key wins. */
class Settings {
  readonly participants: Map<string, Role>;
  readonly attributes: Map<string, string>;
  level: number;

  constructor(from?: Settings) {
    this.level = from?.level ?? 1;
    this.participants = new Map(from?.participants);
    this.attributes = new Map(from?.attributes);
  }

  apply(op: Op): void {
    if (op.kind === "setParticipant") this.participants.set(op.address, op.role);
    if (op.kind === "removeParticipant") this.participants.delete(op.address);
    if (op.kind === "setAttribute" && op.value !== "") this.attributes.set(op.key, op.value);
    if (op.kind === "setAttribute" && op.value === "") this.attributes.delete(op.key);
  }
}

function runsOf({ runs }: Content["messages"][number]): Run[] {
  return runs.map(({ deleted, text, attributes }) => ({
    deleted,
    text,
    attributes: decodeAttributes(attributes),
  }));
}

function unmask(item: Item, patch: Attributes): void {
  const { masks } = item;
  if (!masks) return;
  masks.confirmed++;
  masks.saved = patched(masks.saved, patch);
  for (const key of patch.keys()) {
    const count = masks.get(key) ?? 0;
    if (count > 1) masks.set(key, count - 1);
    else masks.delete(key);
  }
  if (masks.size === 0) item.masks = undefined;
}
