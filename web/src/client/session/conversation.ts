import { loadAuthorships, noteAuthorship } from "../document/authorship";
import { decodeChange } from "../document/codec";
import { checkParticipant, Edits } from "../document/edits";
import { groupsIn, roleIn } from "../document/groups";
import { LocalDocument } from "../document/local-document";
import { lockKey, type Restriction, restrictionKey } from "../document/controls";
import type { Message } from "../document/message";
import { type Change, isErasure, type Role } from "../document/ops";
import * as wire from "../generated/lattice/client_pb";
import type { Outgoing } from "./connection";
import { EarlierWriters } from "./earlier-writers";
import { type Announcer, Listeners } from "./listeners";
import type { Backlog, Outbox, Refusal, SaveState } from "./outbox";
import { OwnCursor } from "./own-cursor";
import { type Place, placeIn, placeInSnapshot, Presence, samePlace } from "./presence";
import { invitation, roleChange, waitingRolesIn } from "./role-changes";
import type { OpenRequest, Subscriptions } from "./subscriptions";
import { Takeover } from "./takeover";
import { changesAccess } from "./turns";
import { typedText, type Typing, typingInDocument } from "./typed-text";
import type { Submission } from "./submission";
import { firstHead, type Head, isCreation, Writer } from "./writer";

/**
 * - loading: waiting for a snapshot, at first or after a refusal. Any document is out of date.
 * - open: takes edits, connected or not.
 * - notFound, removed, tooMany: the server sends no more, until `reopen`.
 * - released: the program has given it up.
 */
export type Access =
  "loading" | "open" | "notFound" | "removed" | "erased" | "tooMany" | "outdated" | "released";

export type HostStatus =
  | { readonly state: "live" | "unreachable" }
  | { readonly state: "catchingUp"; readonly version: number; readonly target: number }
  | { readonly state: "stopped"; readonly reason: string };

export interface ConversationParts {
  readonly address: string;
  readonly mayOmitParticipants?: boolean;
  readonly outbox: Outbox;
  readonly subscriptions: Subscriptions;
  readonly announcer: Announcer;
  readonly send: (message: Outgoing) => void;
}

/** One open conversation: its document, its writer, and the people in it. Get one from Client. */
export class Conversation {
  /** Fires after anything here has changed. */
  readonly changes = new Listeners();
  /** Fires with the id of each message that someone else edits. */
  readonly othersEdits = new Listeners<number>();
  readonly presence = new Presence(() => this.changes.notify());
  access: Access = "loading";
  host: HostStatus = { state: "live" };
  /** The authors' domains whose roots the account's server has only the host's word for. */
  vouched: readonly string[] = [];
  /** The groups of its domain's directory through which the account takes part. */
  groups: readonly string[] = [];
  /** Whether an erasure has left some versions with no signature that the server could check but the host's. */
  isOnHostsWord = false;
  /** Each snapshot or refusal makes a new one, with new messages and items. The old ones take no edits. */
  document: LocalDocument | undefined;
  /** The last version of the host's that the document holds. */
  head: Head = { version: 0, hash: new Uint8Array() };
  /** Of the changes that have come since it opened or leapt: the time of the last, and the last message typed in. */
  changedMs = 0;
  typedIn: number | undefined;
  /** Grows when text is deleted from any other message than that. */
  otherDeletions = 0;
  /** Where the cursor belongs in a document that a refusal has made. */
  interruptedAt: Place | undefined;
  /** Whether the server's last answer was a removal. It lasts while `reopen` asks again. */
  isRemoved = false;
  private writer: Writer;
  /** Set while it waits for the changes that it needs. */
  private takeover: Takeover | undefined;
  private readonly earlierWriters = new EarlierWriters();
  /** Set while a snapshot is on its way: the writers that had unsaved deltas when it was asked for. */
  private snapshotFor: readonly number[] | undefined;
  /** The writer that the latest Open named, and so the only one that its leap fits. */
  private leapFor: number | undefined;
  /** Whether the latest Open has brought a status. If its answer comes first, the host is live. */
  private hasStatus = false;
  /** Whether the latest Open resumes a document, and has yet to be answered. */
  private isResuming = false;
  /**
   * Set while the server will not resume the document, as after a removal and a return. It takes edits
   * until a snapshot has them all. `number` is the writer's last, if all were saved when that was asked for.
   */
  private stranded: { readonly number: number | undefined } | undefined;
  /** Set while an earlier writer's delta has yet to create it, so that it would not be found. */
  private awaitsCreation = false;
  /** Set during `edit`. */
  private edits: Edits | undefined;
  private place: Place | undefined;
  /** A page asks on every frame, and reading a long backlog takes many. */
  private earlier = { key: "", text: "" };
  private readonly cursor = new OwnCursor(this.presence, (read) => this.sendCursor(read));
  private isPaused = false;
  private wantsParticipants = false;

  constructor(
    readonly id: string,
    private readonly parts: ConversationParts,
    create: boolean,
  ) {
    this.writer = new Writer(id, parts.address);
    if (create) {
      this.document = new LocalDocument();
      this.head = firstHead(id);
      this.access = "open";
    }
  }

  get version(): number {
    return this.head.version;
  }

  get saveState(): SaveState {
    return this.parts.outbox.state(this.id);
  }

  /**
   * Whether the document has all that the account's server has. It is false while the connection is
   * down, and from `pause` or a new connection until it has caught up. Edit unasked only while it holds.
   */
  get isCurrent(): boolean {
    // A server sends its whole list of cursors only to a viewer who lacks no version.
    const hasCaughtUp = this.presence.isLasting && this.host.state !== "catchingUp";
    return this.access === "open" && !this.takeover && hasCaughtUp;
  }

  /** The latest, until `Client.dismissRefusal`. Meanwhile `saveState` is never "saved". */
  get refusal(): Refusal | undefined {
    return this.parts.outbox.refusalIn(this.id);
  }

  /** Why the server is not taking deltas just now, if it has said so. */
  get deferral(): string | undefined {
    return this.parts.outbox.of(this.id).find((backlog) => backlog.deferral)?.deferral?.reason;
  }

  /** Whether a change of access, or an edit behind one, waits for its turn to be sent. */
  get awaitsTurn(): boolean {
    return this.parts.outbox.of(this.id).some(({ outOfTurn }) => outOfTurn.length > 0);
  }

  /** Of any of this client's writers, each one's in order. */
  get unsavedDeltas(): Submission[] {
    return this.parts.outbox.of(this.id).flatMap(({ submissions }) => submissions);
  }

  /** Whether this account may add messages. `mayChange`, `mayTick` and `may` say what else. */
  get canEdit(): boolean {
    return this.role !== "reader";
  }

  mayChange(message: Message): boolean {
    const isOwn = message.author === this.parts.address;
    return this.mayTick(message) && (isOwn || this.role !== "contributor");
  }

  mayTick(message: Message): boolean {
    return this.canEdit && this.isFreeOf(lockKey(message.id));
  }

  may(what: Restriction): boolean {
    const { document } = this;
    if (what === "invite" && !document?.participants.has(this.parts.address)) return false;
    if (what === "everyone" && document && groupsIn(document).length > 0)
      return this.role === "owner";
    const isEnough = what === "everyone" || this.role !== "contributor";
    return this.canEdit && isEnough && this.isFreeOf(restrictionKey(what));
  }

  private isFreeOf(control: string): boolean {
    return this.role === "owner" || !this.document?.attributes.has(control);
  }

  /** The account's own, or else the highest of its groups. */
  get role(): Role {
    const role = this.document && roleIn(this.document, this.parts.address, this.groups);
    return this.access === "open" && role ? role : "reader";
  }

  /** Unsaved typing of earlier writers that this one could not take over from. */
  earlierTyping(): string {
    const earlier = this.earlierBacklogs();
    const key = earlier.map((it) => `${it.writer}:${it.submissions.length}`).join();
    if (key !== this.earlier.key) {
      const text = earlier.map((backlog) => typedText(backlog.submissions)).join("\n\n");
      this.earlier = { key, text };
    }
    return this.earlier.text;
  }

  /** The typing that the document shows, and the host has yet to save. */
  unsavedTyping(): string {
    return this.document ? typingInDocument(this.document, this.writer.opsFrom(0)).text : "";
  }

  /** Applies edits here and sends them. If `change` throws, what it did until then still counts. */
  edit<Result>(change: (edits: Edits) => Result): Result {
    if (!this.document || this.access !== "open") throw new Error("The conversation is not open.");
    // An edit within an edit joins it, so that the ops stay in the order that they were made.
    if (this.edits) return change(this.edits);
    this.resume();
    const edits = new Edits(this.document, this.parts.address);
    return this.parts.announcer.during(() => {
      this.edits = edits;
      try {
        return change(edits);
      } finally {
        this.edits = undefined;
        edits.end();
        this.submitOps(edits);
      }
    });
  }

  /** Sends what an edit has done so far. */
  private submitOps({ ops: made, document }: Edits): void {
    const { writer, head } = this;
    const { outbox } = this.parts;
    const ops = made.splice(0);
    const deltas = outbox.isGathering(writer.id)
      ? writer.extend(ops, head, document)
      : writer.edit(ops, head, document);
    if (ops.some(changesAccess)) outbox.submitInTurn(deltas);
    else for (const delta of deltas) outbox.submit(delta);
  }

  /**
   * As `setParticipant`, but if the host refuses it, as for a misspelt address, no other edit is
   * refused with it. So it is in `waitingRoles`, not the document, until it is saved. It keeps its
   * place among the edits, and is refused if an unsaved deletion before it is.
   */
  invite(whom: string | readonly string[], role: Role): void {
    const addresses = [...new Set([whom].flat())];
    for (const address of addresses) checkParticipant(address, role);
    this.edit((edits) => {
      const { document } = edits;
      const guests = addresses.filter((address) => !document.lists(address));
      for (const address of addresses) if (document.lists(address)) this.changeRole(address, role);
      if (guests.length === 0) return;
      this.submitOps(edits);
      this.parts.outbox.submitInTurn(this.writeRoles(guests, role));
    });
  }

  /**
   * As `setParticipant` for someone who is listed or invited, but if they have been removed meanwhile, no other
   * edit is refused with it. So it is in `waitingRoles`, not the document, until it is saved.
   */
  changeRole(address: string, role: Role): void {
    checkParticipant(address, role);
    this.edit((edits) => {
      const { document } = edits;
      const isListed = document.lists(address);
      if (!isListed && !this.waitingRoles.has(address))
        throw new RangeError(`${address} is not a participant.`);
      const { address: me, outbox } = this.parts;
      // Behind the edit that adds them, or that gives this account its role, it need not wait.
      if (isListed && (document.awaits(address) || document.awaits(me))) {
        edits.setParticipant(address, role);
        return;
      }
      this.submitOps(edits);
      outbox.submitInTurn(roleChange(new Writer(this.id, me), address, role, this.head));
    });
  }

  /** By address: what `invite` and `changeRole` have asked for, in this client or an earlier one. */
  get waitingRoles(): ReadonlyMap<string, Role> {
    return waitingRolesIn(this.unsavedDeltas);
  }

  /**
   * Fetches those that `document.omitted` speaks of, now and after each later snapshot. Until then
   * the document has this account and those who have been set since, and takes others for newcomers.
   */
  loadParticipants(): void {
    if (this.wantsParticipants) return;
    this.wantsParticipants = true;
    this.askForParticipants();
  }

  /** Shows others where this writer is. They infer moves that come with an edit. */
  moveCursor(place: Place | undefined, byEdit = false): void {
    if (samePlace(place, this.place)) return;
    this.place = place;
    if (byEdit) this.cursor.movedByEdit();
    else this.cursor.moved();
  }

  /** Raises the account's read mark. It may be lost, as any cursor may. `InboxNews.read` confirms it. */
  markRead(version: number): void {
    this.cursor.send(version);
  }

  /**
   * Stops updates and leaves the room, but keeps the document, as for a tab that nobody sees. It does
   * nothing while an edit is unsaved. `resume` ends it, and so does the next edit.
   */
  pause(): void {
    const isAtRest = this.isSettled && !this.takeover && !this.awaitsSnapshot;
    if (this.isPaused || this.access !== "open" || !isAtRest || this.unsavedDeltas.length > 0)
      return;
    this.isPaused = true;
    this.cursor.stop();
    this.presence.clear();
    this.parts.subscriptions.close(this.id);
    this.parts.announcer.tell(this.changes);
  }

  resume(): void {
    if (!this.isPaused) return;
    this.isPaused = false;
    this.sendOpen();
  }

  /** Asks again for a conversation that the server closed. */
  reopen(): void {
    if (["notFound", "removed", "tooMany"].includes(this.access)) this.reload();
  }

  /** The deltas of an invitation, with their turn, for a program that stores them before `client.resend`. */
  prepareInvitation(addresses: readonly string[], role: Role): Submission[] {
    const turn = this.parts.outbox.turnAfterAll(this.id);
    return this.writeRoles(addresses, role).map((delta) => ({ ...delta, turn }));
  }

  private writeRoles(addresses: readonly string[], role: Role): Submission[] {
    const deletions = this.parts.outbox.deletionsIn(this.id);
    return addresses.flatMap((address) => {
      const writer = new Writer(this.id, this.parts.address);
      return this.document?.lists(address)
        ? roleChange(writer, address, role, this.head)
        : invitation(writer, address, role, this.head, deletions);
    });
  }

  // The rest is for Client.

  get awaitsSnapshot(): boolean {
    return this.access === "loading" || this.snapshotFor !== undefined;
  }

  sendOpen(): void {
    if (this.isPaused) return;
    this.awaitsCreation =
      this.access === "loading" && this.earlierBacklogs().some((it) => isCreation(it.submissions));
    if (this.awaitsCreation) this.parts.subscriptions.close(this.id);
    else if (this.access === "loading") this.askForSnapshot();
    if (this.access !== "open") return;
    const { version, hash } = this.head;
    this.ask({ version: BigInt(version), hash, writer: BigInt(this.writer.id) });
    this.cursor.sendAfter(0);
    this.takeOver();
  }

  backlogChanged(): void {
    if (this.awaitsCreation) this.sendOpen();
    if (this.stranded && !this.snapshotFor && !this.hasBacklog) this.askToRejoin();
  }

  /** The outbox has been given an earlier writer's deltas for this conversation. */
  receiveBacklog(): void {
    this.resume();
    // They may be what creates it.
    if (this.access === "notFound") this.reload();
    else if (this.access === "loading") this.sendOpen();
    else this.takeOver();
  }

  /** What a writer's deltas from a number on do, if the document shows them. */
  typingOf(writer: number, number: number): Typing | undefined {
    if (!this.document || writer !== this.writer.id || !this.writer.awaits(number))
      return undefined;
    return typingInDocument(this.document, this.writer.opsFrom(number));
  }

  /** Whether this document's writer is that one, and has yet to get back a delta before the number. */
  awaitsBefore(writer: number, number: number): boolean {
    const getsUpdates = this.access === "open" && !this.stranded;
    return getsUpdates && writer === this.writer.id && this.writer.awaitsBefore(number);
  }

  receiveSnapshot(snapshot: wire.Snapshot): void {
    const { version, hash, content, authorships, omittedParticipants, role } = snapshot;
    const { snapshotFor, earlierWriters } = this;
    if (!snapshotFor) return;
    this.snapshotFor = undefined;
    this.receiveResumed();
    const { stranded, place } = this;
    if (stranded && stranded.number !== this.writer.lastNumber) {
      this.parts.subscriptions.close(this.id);
      this.backlogChanged();
      return;
    }
    if (stranded) this.giveUpDocument();
    if (this.access === "loading") earlierWriters.forgetSaved();
    // A snapshot holds all that was saved before it was asked for, or answered ahead of it.
    for (const { writer, submissions } of this.earlierBacklogs()) {
      if (submissions[0] && snapshotFor.includes(writer))
        earlierWriters.noteSaved(writer, submissions[0].number - 1, Number(version));
    }
    if (this.access === "open") {
      this.sendOpen();
      return;
    }
    const document = LocalDocument.load(content);
    if (omittedParticipants > 0) {
      document.omitted = { count: omittedParticipants, listedThrough: "" };
      document.addParticipants([{ address: this.parts.address, role }]);
    }
    loadAuthorships(document, authorships);
    this.head = { version: Number(version), hash: hash.slice() };
    if (stranded && place) this.interruptedAt = placeInSnapshot(document, place);
    if (!this.takeOver(document)) this.show(document);
  }

  receiveResumed(): void {
    this.isResuming = false;
    if (this.hasStatus) return;
    this.host = { state: "live" };
    this.vouched = [];
    this.groups = [];
    this.isOnHostsWord = false;
  }

  receiveUpdate(update: wire.Update): void {
    const { takeover } = this;
    const { version, hash } = update;
    const changes = takeover?.gather(update) ?? update.changes;
    if (takeover?.isReady) this.completeTakeover(takeover);
    const { document } = this;
    if (!document || this.access !== "open" || this.takeover) return;
    if (Number(version) - changes.length !== this.version) {
      this.sendOpen();
      return;
    }
    try {
      for (const change of changes.map(decodeChange)) {
        this.apply(document, change, Number(version));
        noteAuthorship(document, change);
      }
    } catch {
      // The document is now at no version, so nothing more may be based on it.
      this.reload();
      return;
    }
    this.head = { version: Number(version), hash: hash.slice() };
    this.takeOver();
  }

  receiveLeap({ after, version, hash, content, number, unseen, authorships }: wire.Leap): void {
    const { document, writer } = this;
    if (!document || this.access !== "open" || this.takeover) return;
    if (Number(after) !== this.version || writer.id !== this.leapFor) {
      this.sendOpen();
      return;
    }
    try {
      // Only the changes say who deleted text first, and what is a copy, which undo must know.
      const held = writer.opsUpTo(Number(number));
      const deletes = held.some(({ op }) => op.kind === "edit" && op.steps[0]?.kind === "delete");
      if (deletes || document.mayHideCopies(content, unseen, held)) {
        this.ask({ version: after, hash: this.head.hash });
        this.cursor.sendAfter(0);
        return;
      }
      this.parts.outbox.cameBack(writer.id, Number(number));
      const { erasures } = document;
      const edited = document.leap(content, unseen, writer.confirmUpTo(Number(number)));
      loadAuthorships(document, authorships);
      if (document.erasures !== erasures) this.endErasedWriter();
      for (const id of edited) this.parts.announcer.tell(this.othersEdits, id);
    } catch {
      this.reload();
      return;
    }
    this.head = { version: Number(version), hash: hash.slice() };
    this.changedMs = 0;
    this.typedIn = undefined;
    this.earlierWriters.forgetSaved();
    this.takeOver();
  }

  receiveCursors(cursors: wire.Cursors): void {
    const { document, presence } = this;
    const { isLasting } = presence;
    if (!document || this.access !== "open" || this.takeover) return;
    presence.receive(cursors, document, this.parts.address);
    if (isLasting && !presence.isLasting) this.cursor.sendAfter(0);
  }

  receiveParticipants({ after, participants, more }: wire.Participants): void {
    const { document } = this;
    if (document?.omitted?.listedThrough !== after || this.access !== "open" || this.takeover)
      return;
    const last = more ? participants.at(-1) : undefined;
    document.omitted = last && { ...document.omitted, listedThrough: last.address };
    document.addParticipants(participants);
    this.askForParticipants();
  }

  receiveStatus(status: wire.Status): void {
    const { state, version, target, reason, vouched, groups } = status;
    this.hasStatus = true;
    this.vouched = vouched;
    this.groups = groups;
    this.isOnHostsWord = status.hostsWordThrough > 0;
    if (state === wire.Status_State.CATCHING_UP) {
      this.host = { state: "catchingUp", version: Number(version), target: Number(target) };
    } else if (state === wire.Status_State.STOPPED) {
      this.host = { state: "stopped", reason };
    } else {
      this.host = { state: state === wire.Status_State.HOST_UNREACHABLE ? "unreachable" : "live" };
    }
  }

  receiveClosed({ cause, erased }: wire.Closed): void {
    if (erased) {
      this.stop();
      this.document = undefined;
      this.access = "erased";
      return;
    }
    // A takeover resumes from before its deltas, which may be before a removal and a return.
    const isOfBase = cause === wire.Closed_Cause.DIVERGED || cause === wire.Closed_Cause.REMOVED;
    if (isOfBase && this.takeover) {
      this.abandon(this.takeover);
      return;
    }
    if (cause === wire.Closed_Cause.DIVERGED) {
      this.head = { version: 0, hash: new Uint8Array() };
      this.reload();
      return;
    }
    if (cause === wire.Closed_Cause.REMOVED && this.isResuming) {
      this.askToRejoin();
      return;
    }
    this.stop();
    if (cause === wire.Closed_Cause.TOO_MANY) this.access = "tooMany";
    else if (cause === wire.Closed_Cause.OUTDATED) this.access = "outdated";
    else
      this.access = cause === wire.Closed_Cause.REMOVED || this.document ? "removed" : "notFound";
    this.isRemoved = this.access === "removed";
  }

  /** The document holds edits that will never be saved, so it starts again without them. */
  receiveRefusal(writer: number, number: number): void {
    const { document } = this;
    if (writer === this.takeover?.writer) this.abandon(this.takeover);
    if (writer !== this.writer.id || !document || this.access !== "open") return;
    // Edits that are saved, and have not come back yet, would be missing from what is left. And if this
    // number has come back, the document took another delta for the refused one.
    if (this.version === 0 || this.writer.awaitsBefore(number) || !this.writer.awaits(number)) {
      this.reload();
      return;
    }
    const { place } = this;
    const rest = document.withoutUnsaved();
    this.stop();
    this.writer = new Writer(this.id, this.parts.address);
    this.interruptedAt = place && placeIn(rest, place);
    this.show(rest);
    this.sendOpen();
  }

  release(): void {
    this.stop();
    this.parts.subscriptions.close(this.id);
    this.access = "released";
    this.parts.announcer.tell(this.changes);
  }

  private ask(request: Pick<OpenRequest, "version" | "hash" | "writer">): void {
    const { mayOmitParticipants } = this.parts;
    const create = request.version === 0n && request.hash !== undefined;
    this.takeover = undefined;
    this.snapshotFor = undefined;
    this.leapFor = request.writer === undefined ? undefined : Number(request.writer);
    this.hasStatus = false;
    this.isResuming = request.hash !== undefined;
    this.stranded = undefined;
    this.presence.doubt();
    this.parts.subscriptions.open({
      ...request,
      conversation: this.id,
      create,
      mayOmitParticipants,
    });
    if (request.hash) this.askForParticipants();
  }

  private askForParticipants(): void {
    const after = this.document?.omitted?.listedThrough;
    if (this.wantsParticipants && after !== undefined && this.access === "open")
      this.parts.send({ case: "listParticipants", value: { conversation: this.id, after } });
  }

  private askForSnapshot(): void {
    this.ask({ version: BigInt(this.version) });
    this.snapshotFor = this.earlierBacklogs().map(({ writer }) => writer);
  }

  private askToRejoin(): void {
    this.askForSnapshot();
    this.stranded = { number: this.hasBacklog ? undefined : this.writer.lastNumber };
  }

  private get hasBacklog(): boolean {
    return this.parts.outbox.of(this.id).some(({ writer }) => writer === this.writer.id);
  }

  private earlierBacklogs(): Readonly<Backlog>[] {
    return this.parts.outbox
      .of(this.id)
      .filter(({ writer, submissions }) => writer !== this.writer.id && !submissions[0]?.roleOf);
  }

  private apply(document: LocalDocument, change: Change, byVersion: number): void {
    const mine = change.author === this.parts.address;
    this.changedMs = change.timeMs;
    for (const op of change.ops) {
      if (op.kind !== "edit") continue;
      if (op.steps.some(({ kind }) => kind === "insert")) this.typedIn = op.message;
      else if (op.message !== this.typedIn && op.steps.some(({ kind }) => kind === "delete"))
        this.otherDeletions++;
    }
    if (mine) this.parts.outbox.cameBack(change.writer, change.number);
    if (mine && change.writer === this.writer.id) {
      document.confirm(this.writer.confirm(change.number), change.timeMs);
      return;
    }
    const end = document.applyRemote(change);
    if (mine) this.earlierWriters.noteSaved(change.writer, change.number, byVersion);
    if (isErasure(change)) this.endErasedWriter();
    if (!end || mine) return;
    if (!isErasure(change)) this.presence.edited(change, end, this.host.state === "live");
    for (const op of change.ops)
      if (op.kind === "edit") this.parts.announcer.tell(this.othersEdits, op.message);
  }

  /** This writer's next delta would name its last, and so confirm a guess at what that held. */
  private endErasedWriter(): void {
    if (this.isSettled && !this.takeover) this.writer = new Writer(this.id, this.parts.address);
  }

  /**
   * Carries on as an earlier writer with unsaved deltas, unless this one has some too. If they
   * count text that the document lacks, they wait, and each update tries again.
   */
  private takeOver(document = this.access === "open" ? this.document : undefined): boolean {
    if (!document || this.takeover || this.snapshotFor || !this.isSettled) return false;
    const submissions = this.earlierWriters.choose(this.earlierBacklogs());
    const [first] = submissions;
    if (!first) return false;
    const isPreceded = this.earlierWriters.precede(first, this.version);
    if (isPreceded === undefined && this.access === "open") this.askForSnapshot();
    if (!isPreceded) return false;
    const takeover = new Takeover([first, ...submissions.slice(1)], document, this.head);
    if (takeover.isAhead) return false;
    const { version, hash } = takeover.base;
    if (!takeover.isReady) this.ask({ version: BigInt(version), hash });
    this.takeover = takeover;
    if (takeover.isReady) this.completeTakeover(takeover);
    return true;
  }

  /** Whether the document holds nothing of this writer's that is unsaved. */
  private get isSettled(): boolean {
    return !this.edits && this.writer.isSettled;
  }

  private completeTakeover(takeover: Takeover): void {
    try {
      if (!takeover.fits(this.parts.address)) {
        this.earlierWriters.ruleOut(takeover.writer);
      } else if (this.isSettled) {
        this.writer = takeover.complete(this.parts.address);
        this.parts.outbox.claim(this.writer.id);
      }
    } catch {
      // Part of the deltas is in the document.
      this.earlierWriters.ruleOut(takeover.writer);
      this.reload();
      return;
    }
    this.takeover = undefined;
    this.show(takeover.document);
  }

  /** Ends a takeover that is still gathering, and has changed nothing. */
  private abandon({ writer }: Takeover): void {
    this.earlierWriters.ruleOut(writer);
    this.sendOpen();
  }

  private show(document: LocalDocument): void {
    this.document = document;
    this.access = "open";
    this.isRemoved = false;
    this.askForParticipants();
    this.presence.doubt();
    this.cursor.sendAfter(0);
    this.parts.announcer.tell(this.changes);
  }

  private reload(): void {
    this.giveUpDocument();
    this.sendOpen();
  }

  private giveUpDocument(): void {
    this.stop();
    this.writer = new Writer(this.id, this.parts.address);
    this.access = "loading";
  }

  private stop(): void {
    this.stranded = undefined;
    this.takeover = undefined;
    this.snapshotFor = undefined;
    this.isPaused = false;
    this.cursor.stop();
    this.place = this.interruptedAt = undefined;
    this.presence.clear();
  }

  private sendCursor(read: number): boolean {
    if (this.access !== "open" || this.isPaused) return false;
    const { place } = this;
    const cursor = {
      author: this.parts.address,
      writer: BigInt(this.writer.id),
      version: BigInt(this.version),
      number: BigInt(this.writer.lastNumber),
      message: BigInt(place?.message.id ?? 0),
      anchor: place?.message.items.positionAfter(place.anchor),
      head: place?.message.items.positionAfter(place.head),
      read: BigInt(read),
      lasting: !this.presence.isLasting,
    };
    this.parts.send({ case: "cursors", value: { conversation: this.id, cursors: [cursor] } });
    return true;
  }
}
