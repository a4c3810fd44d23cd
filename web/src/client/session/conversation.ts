import { loadAuthorships, noteAuthorship } from "../document/authorship";
import { decodeChange } from "../document/codec";
import { Edits } from "../document/edits";
import { LocalDocument } from "../document/local-document";
import type { Change } from "../document/ops";
import * as wire from "../generated/lattice/client_pb";
import type { Outgoing } from "./connection";
import { Listeners } from "./listeners";
import type { Outbox, SaveState } from "./outbox";
import { type Place, Presence, samePlace } from "./presence";
import { Takeover } from "./takeover";
import { typedText } from "./typed-text";
import { firstHead, type Head, Writer } from "./writer";

const CURSOR_GAP_MS = 120;
const CURSOR_REPEAT_MS = 5000;

/**
 * - loading: waiting for a snapshot, at first or after a refusal. Any document is out of date.
 * - open: takes edits, connected or not.
 * - notFound, removed, tooMany: the server sends no more, until `reopen`.
 */
export type Access = "loading" | "open" | "notFound" | "removed" | "tooMany";

export type HostStatus =
  | { readonly state: "live" | "unreachable" }
  | { readonly state: "catchingUp"; readonly version: number; readonly target: number }
  | { readonly state: "stopped"; readonly reason: string };

export interface ConversationParts {
  readonly address: string;
  readonly outbox: Outbox;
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
  /** Each snapshot makes a new one. */
  document: LocalDocument | undefined;
  /** The last version of the host's that the document holds. */
  head: Head = { version: 0, hash: new Uint8Array() };
  private writer: Writer;
  /** Set while it waits for the changes that it needs. */
  private takeover: Takeover | undefined;
  /** Earlier writers whose deltas did not fit this history. */
  private readonly unfit = new Set<number>();
  private place: Place | undefined;
  /** A page asks on every frame, and reading a long backlog takes many. */
  private earlier = { key: "", text: "" };
  private cursorSentMs = 0;
  private cursorTimer: ReturnType<typeof setTimeout> | undefined;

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

  /** Why the server is not taking deltas just now, if it has said so. */
  get deferral(): string | undefined {
    return this.parts.outbox.of(this.id).find((backlog) => backlog.deferral)?.deferral?.reason;
  }

  get canEdit(): boolean {
    const role = this.document?.participants.get(this.parts.address);
    return this.access === "open" && (role === "editor" || role === "owner");
  }

  /** Unsaved typing of earlier writers that this one could not take over from. */
  earlierTyping(): string {
    const earlier = this.parts.outbox.of(this.id).filter((it) => it.writer !== this.writer.id);
    const key = earlier.map((it) => `${it.writer}:${it.submissions.length}`).join();
    if (key !== this.earlier.key) {
      const text = earlier.map((backlog) => typedText(backlog.submissions)).join("\n\n");
      this.earlier = { key, text };
    }
    return this.earlier.text;
  }

  /** Applies edits here and sends them. If `change` throws, what it did until then still counts. */
  edit<Result>(change: (edits: Edits) => Result): Result {
    if (!this.document || this.access !== "open") throw new Error("The conversation is not open.");
    const edits = new Edits(this.document, this.parts.address);
    try {
      return change(edits);
    } finally {
      const { writer, head, parts } = this;
      const deltas = parts.outbox.isGathering(writer.id)
        ? writer.extend(edits.ops, head, edits.document)
        : writer.write(edits.ops, head);
      for (const delta of deltas) parts.outbox.submit(delta);
    }
  }

  /** Shows others where this writer is. They infer moves that come with an edit. */
  moveCursor(place: Place | undefined, byEdit = false): void {
    if (samePlace(place, this.place)) return;
    this.place = place;
    if (!byEdit) this.scheduleCursor(this.cursorSentMs + CURSOR_GAP_MS - Date.now());
  }

  /** Asks again for a conversation that the server closed. */
  reopen(): void {
    if (this.access !== "open" && this.access !== "loading") this.reload();
  }

  // The rest is for Client.

  sendOpen(): void {
    if (this.access !== "open" && this.access !== "loading") return;
    const resume = this.access === "open";
    this.host = { state: "live" };
    this.vouched = [];
    this.takeover = undefined;
    this.parts.send({
      case: "open",
      value: {
        conversation: this.id,
        version: BigInt(this.version),
        hash: resume ? this.head.hash : undefined,
        create: resume && this.version === 0,
        writer: resume ? BigInt(this.writer.id) : undefined,
      },
    });
    this.scheduleCursor(0);
    this.takeOver();
  }

  /** Carries on as an earlier writer with unsaved deltas, unless this one has made any. */
  takeOver(document = this.access === "open" ? this.document : undefined): boolean {
    if (!document || this.takeover || this.writer.lastNumber > 0) return false;
    const earlier = this.parts.outbox
      .of(this.id)
      .findLast((it) => it.isComplete && !this.unfit.has(it.writer));
    const [first, ...rest] = earlier?.submissions ?? [];
    if (!first) return false;
    this.takeover = new Takeover([first, ...rest], document, this.version);
    const { version, hash } = this.takeover.base;
    if (this.takeover.isReady) this.completeTakeover(this.takeover);
    else
      this.parts.send({
        case: "open",
        value: { conversation: this.id, version: BigInt(version), hash },
      });
    return true;
  }

  completeWriter(): void {
    this.parts.outbox.complete(this.writer.id);
  }

  receiveSnapshot({ version, hash, content, authorships }: wire.Snapshot): void {
    if (this.access !== "loading") return;
    const document = LocalDocument.load(content);
    loadAuthorships(document, authorships);
    this.head = { version: Number(version), hash: hash.slice() };
    this.takeover = undefined;
    if (!this.takeOver(document)) this.show(document);
  }

  receiveUpdate(update: wire.Update): void {
    const { takeover } = this;
    const { version, hash } = update;
    const changes = takeover?.gather(update) ?? update.changes;
    if (takeover?.isReady) this.completeTakeover(takeover);
    const { document } = this;
    if (!document || this.access !== "open" || this.takeover) return;
    if (Number(version) - changes.length !== this.version) {
      this.reload();
      return;
    }
    try {
      for (const change of changes.map(decodeChange)) {
        this.apply(document, change);
        noteAuthorship(document, change);
      }
      this.head = { version: Number(version), hash: hash.slice() };
    } catch {
      // The document is now at no version, so nothing more may be based on it.
      this.reload();
    }
  }

  receiveLeap({ after, version, hash, content, number, unseen, authorships }: wire.Leap): void {
    const { document, writer } = this;
    if (!document || this.access !== "open" || this.takeover) return;
    if (Number(after) !== this.version) {
      this.reload();
      return;
    }
    try {
      this.parts.outbox.saved(writer.id, Number(number));
      const edited = document.leap(content, unseen, writer.confirmUpTo(Number(number)));
      loadAuthorships(document, authorships);
      this.head = { version: Number(version), hash: hash.slice() };
      for (const id of edited) this.othersEdits.notify(id);
    } catch {
      this.reload();
    }
  }

  receiveCursors({ cursors }: wire.Cursors): void {
    if (!this.document || this.access !== "open" || this.takeover) return;
    for (const cursor of cursors) {
      if (cursor.author !== this.parts.address) this.presence.receive(cursor, this.document);
    }
  }

  receiveStatus({ state, version, target, reason, vouched }: wire.Status): void {
    this.vouched = vouched;
    if (state === wire.Status_State.CATCHING_UP) {
      this.host = { state: "catchingUp", version: Number(version), target: Number(target) };
    } else if (state === wire.Status_State.STOPPED) {
      this.host = { state: "stopped", reason };
    } else {
      this.host = { state: state === wire.Status_State.HOST_UNREACHABLE ? "unreachable" : "live" };
    }
  }

  receiveClosed({ cause }: wire.Closed): void {
    if (cause === wire.Closed_Cause.DIVERGED) {
      this.head = { version: 0, hash: new Uint8Array() };
      this.reload();
      return;
    }
    this.stop();
    if (cause === wire.Closed_Cause.TOO_MANY) this.access = "tooMany";
    else
      this.access = cause === wire.Closed_Cause.REMOVED || this.document ? "removed" : "notFound";
  }

  /** The document holds edits that will never be saved, so it starts again from a snapshot. */
  receiveRefusal(writer: number): void {
    const isShown = writer === this.writer.id && this.access === "open";
    if (isShown || writer === this.takeover?.writer) this.reload();
  }

  close(): void {
    this.stop();
    this.parts.send({ case: "close", value: this.id });
  }

  private apply(document: LocalDocument, change: Change): void {
    const mine = change.author === this.parts.address;
    if (mine) this.parts.outbox.saved(change.writer, change.number);
    if (mine && change.writer === this.writer.id) {
      document.confirm(this.writer.confirm(change.number), change.timeMs);
    } else {
      const end = document.applyRemote(change);
      if (!end || mine) return;
      this.presence.edited(change, end);
      for (const op of change.ops) if (op.kind === "edit") this.othersEdits.notify(op.message);
    }
  }

  private completeTakeover(takeover: Takeover): void {
    try {
      if (this.writer.lastNumber === 0) {
        this.writer = takeover.complete(this.parts.address);
        this.parts.outbox.claim(this.writer.id);
      }
      this.takeover = undefined;
      this.show(takeover.document);
    } catch {
      this.reload();
    }
  }

  private show(document: LocalDocument): void {
    this.document = document;
    this.access = "open";
    this.scheduleCursor(0);
    this.changes.notify();
  }

  private reload(): void {
    if (this.takeover) this.unfit.add(this.takeover.writer);
    this.close();
    this.writer = new Writer(this.id, this.parts.address);
    this.access = "loading";
    this.sendOpen();
  }

  private stop(): void {
    this.takeover = undefined;
    clearTimeout(this.cursorTimer);
    this.place = undefined;
    this.presence.clear();
  }

  private scheduleCursor(delayMs: number): void {
    clearTimeout(this.cursorTimer);
    this.cursorTimer = setTimeout(() => this.sendCursor(), Math.max(0, delayMs));
  }

  private sendCursor(): void {
    if (this.access !== "open") return;
    const { place } = this;
    const cursor = {
      author: this.parts.address,
      writer: BigInt(this.writer.id),
      version: BigInt(this.version),
      number: BigInt(this.writer.lastNumber),
      message: BigInt(place?.message.id ?? 0),
      anchor: place?.message.items.positionAfter(place.anchor),
      head: place?.message.items.positionAfter(place.head),
    };
    this.parts.send({ case: "cursors", value: { conversation: this.id, cursors: [cursor] } });
    this.cursorSentMs = Date.now();
    this.scheduleCursor(CURSOR_REPEAT_MS);
  }
}
