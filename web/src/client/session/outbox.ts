import type * as wire from "../generated/lattice/client_pb";
import type { Outgoing } from "./connection";
import { Pacing } from "./pacing";
import { isDeparture, typedText } from "./typed-text";
import type { Submission } from "./writer";

/** A writer whose deltas have waited this long without typing is stored as complete. */
const IDLE_MS = 1000;

/** Where the least advanced edit is: on this device, held by the user's server, or saved. */
export type SaveState = "device" | "held" | "saved";

/** How long one writer's deltas have waited, by `performance.now()`. */
export interface Wait {
  readonly conversation: string;
  /** When the oldest that is not saved was handed over. */
  readonly unsavedSinceMs: number;
  /** The same for the oldest that the server does not hold, or Infinity. */
  readonly unsentSinceMs: number;
}

export interface Refusal {
  readonly conversation: string;
  readonly writer: number;
  readonly reason: string;
  /** What the refused deltas would have added. */
  readonly text: string;
}

/** Keeps deltas beyond the life of a Client. Calls must take effect in order. */
export interface SubmissionStore {
  add(submission: Submission): void;
  /** The writer's deltas up to `number` are saved. */
  saved(writer: number, number: number): void;
  /** The rest of the writer's deltas will never be saved. */
  refused(refusal: Refusal): void;
  /**
   * Settles once all that was added is durable, or has failed. A store that has this is also given
   * deltas again, to replace them, so that the next client can type after their text.
   */
  written?(): Promise<void>;
}

export interface OutboxParts {
  readonly send: (message: Outgoing) => void;
  readonly store: SubmissionStore | undefined;
  readonly changed: (conversation: string) => void;
  readonly refused: (refusal: Refusal) => void;
}

/** One writer's deltas that the host has not answered, in order. */
export interface Backlog {
  readonly conversation: string;
  readonly writer: number;
  readonly submissions: Submission[];
  heldNumber: number;
  /** Whether the newest delta is stored as `last`. */
  isComplete: boolean;
  /** Deltas from this number on are not sent yet: they are gathering, or must be stored first. */
  awaited?: number;
  /** Set while the newest delta is gathering. */
  gatherTimer?: ReturnType<typeof setTimeout>;
  idleTimer?: ReturnType<typeof setTimeout>;
  /** Set while the server has asked for a pause. */
  deferral?: { readonly reason: string; readonly timer: ReturnType<typeof setTimeout> };
}

/** Sends each delta at once, unless the server asks for fewer, and again until it is saved or refused, whatever is open. */
export class Outbox {
  readonly pacing = new Pacing();
  private readonly backlogs = new Map<number, Backlog>();
  private readonly sinceMs = new WeakMap<Submission, number>();

  constructor(private readonly parts: OutboxParts) {}

  of(conversation: string): readonly Readonly<Backlog>[] {
    return [...this.backlogs.values()].filter((backlog) => backlog.conversation === conversation);
  }

  state(conversation?: string): SaveState {
    const backlogs = conversation ? this.of(conversation) : [...this.backlogs.values()];
    if (backlogs.length === 0) return "saved";
    const held = backlogs.every((it) => it.submissions.at(-1)?.number === it.heldNumber);
    return held ? "held" : "device";
  }

  /** Leaves out a departure that the server holds: its writer has nothing to wait for. */
  waits(): Wait[] {
    const since = (submission?: Submission) =>
      (submission && this.sinceMs.get(submission)) ?? Infinity;
    return [...this.backlogs.values()].flatMap(({ conversation, submissions, heldNumber }) => {
      const [first] = submissions;
      const unsent = submissions[Math.max(0, heldNumber + 1 - (first?.number ?? 0))];
      if (!first || (!unsent && submissions.length === 1 && isDeparture(first))) return [];
      return { conversation, unsavedSinceMs: since(first), unsentSinceMs: since(unsent) };
    });
  }

  /** Whether the writer's newest delta is waiting for more edits, and so may be replaced. */
  isGathering(writer: number): boolean {
    return this.backlogs.get(writer)?.gatherTimer !== undefined;
  }

  /** Takes a writer's next delta, or a fuller form of the one that is gathering. */
  submit(submission: Submission): void {
    const { store } = this.parts;
    const backlog = this.backlogOf(submission);
    const canReplace = !store || store.written !== undefined;
    const waitMs = canReplace && !backlog.gatherTimer ? this.pacing.book(backlog.conversation) : 0;
    if (waitMs > 0) backlog.gatherTimer = setTimeout(() => this.sendOnceStored(backlog), waitMs);
    const followsLast = backlog.isComplete && store?.written !== undefined;
    if (backlog.gatherTimer !== undefined || followsLast) backlog.awaited ??= submission.number;
    this.resume(submission);
    store?.add(submission);
    if (followsLast && !backlog.gatherTimer) this.sendOnceStored(backlog);
    if (!store?.written) return;
    clearTimeout(backlog.idleTimer);
    backlog.idleTimer = setTimeout(() => this.complete(backlog.writer), IDLE_MS);
  }

  /** Records that the writer has sent nothing after the deltas that are here. */
  complete(writer: number): void {
    const backlog = this.backlogs.get(writer);
    const newest = backlog?.submissions.at(-1);
    if (!backlog || !newest || backlog.isComplete) return;
    backlog.isComplete = true;
    if (this.parts.store?.written) this.parts.store.add({ ...newest, last: true });
  }

  /** Stores a writer's deltas as this client's own, so that they stay together with its next ones. */
  claim(writer: number): void {
    const { store } = this.parts;
    const submissions = store?.written ? (this.backlogs.get(writer)?.submissions ?? []) : [];
    for (const it of submissions) store?.add({ ...it, last: it === submissions.at(-1) });
  }

  /** Takes over a delta that is already in the store. */
  resume(submission: Submission): void {
    const backlog = this.backlogOf(submission);
    const { submissions } = backlog;
    const replaced =
      submissions.at(-1)?.number === submission.number ? submissions.pop() : undefined;
    submissions.push(submission);
    this.sinceMs.set(submission, (replaced && this.sinceMs.get(replaced)) ?? performance.now());
    backlog.isComplete = submission.last === true;
    if (!backlog.deferral && !backlog.awaited) this.send(submission);
    this.parts.changed(backlog.conversation);
  }

  resendAll(): void {
    for (const backlog of this.backlogs.values()) this.resend(backlog, 0);
  }

  held({ writer, number }: wire.Held): void {
    const backlog = this.backlogs.get(Number(writer));
    if (!backlog) return;
    backlog.heldNumber = Math.max(backlog.heldNumber, Number(number));
    this.parts.changed(backlog.conversation);
  }

  /** The host takes a writer's deltas in order, so this answers the earlier ones too. */
  saved(writer: number, number: number): void {
    const backlog = this.backlogs.get(writer);
    const first = backlog?.submissions[0];
    if (!backlog || !first || number < first.number) return;
    backlog.submissions.splice(0, number - first.number + 1);
    if (backlog.submissions.length === 0) this.forget(backlog);
    this.parts.store?.saved(writer, number);
    this.parts.changed(backlog.conversation);
  }

  refused({ writer, number, reason }: wire.Refused): void {
    this.saved(Number(writer), Number(number) - 1);
    const backlog = this.backlogs.get(Number(writer));
    if (backlog) this.giveUp(backlog, reason);
  }

  /** The server rejected a frame without saying which delta. Sending again would never end. */
  rejected(reason: string): void {
    for (const backlog of this.backlogs.values()) {
      if (backlog.submissions.at(-1)?.number !== backlog.heldNumber) this.giveUp(backlog, reason);
    }
  }

  deferred({ writer, number, reason, retryMs }: wire.Deferred): void {
    const backlog = this.backlogs.get(Number(writer));
    if (!backlog || backlog.deferral) return;
    const timer = setTimeout(() => this.resend(backlog, Number(number)), retryMs);
    backlog.deferral = { reason, timer };
    this.parts.changed(backlog.conversation);
  }

  close(): void {
    for (const backlog of this.backlogs.values()) {
      if (backlog.gatherTimer) this.sendOnceStored(backlog);
      stopTimers(backlog);
    }
  }

  private giveUp(backlog: Backlog, reason: string): void {
    const { conversation, writer } = backlog;
    const refusal = { conversation, writer, reason, text: typedText(backlog.submissions) };
    this.forget(backlog);
    this.parts.store?.refused(refusal);
    this.parts.refused(refusal);
    this.parts.changed(conversation);
  }

  private backlogOf({ conversation, writer }: Submission): Backlog {
    const backlog = this.backlogs.get(writer) ?? {
      conversation,
      writer,
      submissions: [],
      heldNumber: 0,
      isComplete: false,
    };
    this.backlogs.set(writer, backlog);
    return backlog;
  }

  /** Otherwise a crash could leave the store with a delta other than the one that was sent. */
  private sendOnceStored(backlog: Backlog): void {
    clearTimeout(backlog.gatherTimer);
    backlog.gatherTimer = undefined;
    const written = this.parts.store?.written?.();
    if (written) void written.then(() => this.stopWaiting(backlog));
    else this.stopWaiting(backlog);
  }

  private stopWaiting(backlog: Backlog): void {
    const { awaited, deferral, writer, gatherTimer, submissions } = backlog;
    backlog.awaited = gatherTimer ? submissions.at(-1)?.number : undefined;
    if (awaited && !deferral && this.backlogs.get(writer) === backlog)
      this.resend(backlog, awaited);
  }

  private forget(backlog: Backlog): void {
    stopTimers(backlog);
    this.backlogs.delete(backlog.writer);
  }

  private resend(backlog: Backlog, fromNumber: number): void {
    clearTimeout(backlog.deferral?.timer);
    backlog.deferral = undefined;
    for (const submission of backlog.submissions) {
      if (submission.number === backlog.awaited) break;
      if (submission.number >= fromNumber) this.send(submission);
    }
  }

  private send({ conversation, bytes }: Submission): void {
    this.parts.send({ case: "submit", value: { conversation, delta: bytes } });
  }
}

function stopTimers({ deferral, idleTimer, gatherTimer }: Backlog): void {
  clearTimeout(deferral?.timer);
  clearTimeout(idleTimer);
  clearTimeout(gatherTimer);
}
