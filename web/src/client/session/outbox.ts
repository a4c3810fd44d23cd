import type { Op } from "../document/ops";
import type * as wire from "../generated/lattice/client_pb";
import type { Outgoing } from "./connection";
import { guarded } from "./listeners";
import { Pacing } from "./pacing";
import { Reminders } from "./reminders";
import { effectOf, mustFollow, withTurn } from "./turns";
import { isDeparture, type Typing, typingInDeltas } from "./typed-text";
import type { Submission } from "./submission";

/** How often to look whether another client's earlier change of access is held or answered. */
const TURN_CHECK_MS = 500;

/**
 * Where the least advanced edit is: on this device, held by the user's server, or saved. Once all
 * have their answers, it is "refused" if any was.
 */
export type SaveState = "device" | "held" | "saved" | "refused";

/** How long one writer's deltas have waited, by `performance.now()`. */
export interface Wait {
  readonly conversation: string;
  readonly writer: number;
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
  /** What else they would have done, such as removing someone, or deleting a message or text. */
  readonly undone: readonly Op[];
}

/** Keeps deltas beyond the life of a Client. Calls must take effect in order. */
export interface SubmissionStore {
  add(submission: Submission): void;
  /** The writer's deltas up to `number` are saved. */
  saved(writer: number, number: number): void;
  /** The rest of the writer's deltas will never be saved. */
  refused(refusal: Refusal): void;
  /**
   * Settles once all that was added is durable, or has failed. With a store that has this, the next
   * client can type after unsaved text. It is also given deltas again, to replace them.
   */
  written?(): Promise<void>;
  /** For a store that several clients share. It keeps their changes of access in order. */
  readonly shared?: {
    /** Higher than any that it has given to any client. */
    nextTurn(): number;
    /** The turn of the last change of access that another client has added, or 0. Each edit asks. */
    othersLastChange?(): number;
    /** Every client's deltas of a conversation, and those that nobody has been given yet. */
    unanswered(conversation: string): Promise<readonly Submission[]>;
  };
}

export interface OutboxParts {
  readonly send: (message: Outgoing) => void;
  readonly store: SubmissionStore | undefined;
  readonly changed: (conversation: string) => void;
  /** What a writer's deltas from this one on do, if an open document shows them. */
  readonly typingFrom: (first: Submission) => Typing | undefined;
  /** With the number of the first delta that it covers. */
  readonly refused: (refusal: Refusal, number: number) => void;
}

/** One writer's deltas that the host has not answered, in order. */
export interface Backlog {
  readonly conversation: string;
  readonly writer: number;
  readonly submissions: Submission[];
  heldNumber: number;
  /** Whether the writer has sent nothing after these. */
  isComplete: boolean;
  /** Deltas from the first of these numbers on are not sent yet: they are gathering, or being stored. */
  awaited: number[];
  /** Deltas whose turn may not have come. Nothing is sent from the first on. */
  outOfTurn: Submission[];
  /** Set while the store is asked whether it has come, and until it is asked again. */
  turnCheck?: TurnCheck;
  /** Set while the newest delta is gathering. */
  gatherTimer?: ReturnType<typeof setTimeout>;
  /** Set while the server has asked for a pause. */
  deferral?: {
    readonly reason: string;
    readonly timer: ReturnType<typeof setTimeout>;
    /** The lowest that the server has dropped. */
    number: number;
  };
}

interface TurnCheck {
  readonly backlog: Backlog;
  readonly changes: readonly Submission[];
  timer?: ReturnType<typeof setTimeout>;
}

/** Sends each delta at once, unless the server asks for fewer, and again until it is saved or refused, whatever is open. */
export class Outbox {
  readonly pacing = new Pacing();
  private readonly backlogs = new Map<number, Backlog>();
  private readonly reminders = new Reminders((submission) => this.send(submission));
  private readonly sinceMs = new WeakMap<Submission, number>();
  /**
   * By writer that is carried on here: its last stored number, until a later one is answered. If its
   * store had failed, the next number may be taken, and only the server can tell by which delta.
   */
  private readonly carriedOnFrom = new Map<number, number>();
  /** By conversation: the last of other clients' changes of access that an edit here was put behind. */
  private readonly followedChanges = new Map<string, number>();
  /** By conversation: the latest that has not been dismissed. */
  private readonly refusals = new Map<string, Refusal>();
  /**
   * Set once the server has called something malformed, without saying what. Deltas that it does
   * not hold then go one at a time, so that it can only mean the one on trial.
   */
  private search: { trial?: Submission } | undefined;

  constructor(private readonly parts: OutboxParts) {}

  of(conversation: string): readonly Readonly<Backlog>[] {
    return [...this.backlogs.values()].filter((backlog) => backlog.conversation === conversation);
  }

  state(conversation?: string): SaveState {
    const backlogs = conversation ? this.of(conversation) : [...this.backlogs.values()];
    if (backlogs.length === 0)
      return conversation && this.refusals.has(conversation) ? "refused" : "saved";
    const held = backlogs.every((it) => it.submissions.at(-1)?.number === it.heldNumber);
    return held ? "held" : "device";
  }

  refusalIn(conversation: string): Refusal | undefined {
    return this.refusals.get(conversation);
  }

  dismissRefusal(conversation: string): void {
    if (this.refusals.delete(conversation)) this.parts.changed(conversation);
  }

  /** Leaves out a departure that the server holds: its writer has nothing to wait for. */
  waits(): Wait[] {
    const since = (submission?: Submission) =>
      (submission && this.sinceMs.get(submission)) ?? Infinity;
    return [...this.backlogs.values()].flatMap((backlog) => {
      const { conversation, writer, submissions } = backlog;
      const [first] = submissions;
      const unsent = firstNotHeld(backlog);
      if (!first || (!unsent && submissions.length === 1 && isDeparture(first))) return [];
      return { conversation, writer, unsavedSinceMs: since(first), unsentSinceMs: since(unsent) };
    });
  }

  /** Whether the writer's newest delta is waiting for more edits, and so may be replaced. */
  isGathering(writer: number): boolean {
    return this.backlogs.get(writer)?.gatherTimer !== undefined;
  }

  /**
   * Takes a writer's next delta, or a fuller form of the one that is gathering. One that follows an
   * unsaved delta is stored before it is sent, so that even after a crash the store has the last.
   */
  submit(submission: Submission): void {
    const backlog = this.backlogOf(submission);
    const othersChange = guarded(() => this.parts.store?.shared?.othersLastChange?.()) ?? 0;
    const { conversation } = backlog;
    if (othersChange > (this.followedChanges.get(conversation) ?? 0)) {
      this.followedChanges.set(conversation, othersChange);
    } else if (!this.isBehindChange(backlog)) {
      this.take(submission);
      return;
    }
    this.take({ ...submission, turn: this.nextTurn() });
    this.endGathering(backlog);
    this.takeTurns();
  }

  /** As `submit`, for deltas that change access. */
  submitInTurn(submissions: readonly Submission[]): void {
    const [first] = submissions;
    if (!first) return;
    const turn = this.turnAfterAll(first.conversation, first.writer);
    for (const submission of submissions) this.take({ ...submission, turn });
    for (const backlog of this.of(first.conversation)) this.endGathering(backlog);
    this.takeTurns();
  }

  /** A turn for a change of access, behind all that writers other than its own have written there. */
  turnAfterAll(conversation: string, ownWriter?: number): number {
    const turn = this.nextTurn();
    for (const backlog of this.of(conversation)) {
      const { submissions, writer } = backlog;
      const newest = submissions.at(-1);
      if (writer === ownWriter) continue;
      if (newest && newest.turn === undefined && !this.isHeld(newest)) {
        const inTurn = { ...newest, turn };
        submissions.splice(-1, 1, inTurn);
        this.sinceMs.set(inTurn, this.sinceMs.get(newest) ?? performance.now());
        this.keepAgain(writer);
      }
      this.endGathering(backlog);
    }
    return this.nextTurn();
  }

  /** Each writer's last unsaved delta that hides something. */
  deletionsIn(conversation: string): Submission[] {
    return this.of(conversation).flatMap(
      ({ submissions }) => submissions.findLast((it) => effectOf(it).hides) ?? [],
    );
  }

  /** Whether the writer's next delta must follow a change that none of its earlier ones follows. */
  private isBehindChange(backlog: Backlog): boolean {
    const follows = backlog.outOfTurn.findLast((it) => !effectOf(it).onlySetsRoles)?.turn ?? -1;
    const isAhead = (it: Submission) =>
      (it.turn ?? -1) > follows && !this.isHeld(it) && effectOf(it).isChange;
    return (
      this.backlogs.size > 1 &&
      this.of(backlog.conversation).some((it) => it !== backlog && it.submissions.some(isAhead))
    );
  }

  /** A delta with a turn is final, so that no later edit shares its place, and any client may repeat it. */
  private endGathering(backlog: Backlog): void {
    if (backlog.gatherTimer) this.sendOnceStored(backlog);
  }

  private take(submission: Submission): void {
    const { store } = this.parts;
    const backlog = this.backlogOf(submission);
    const isDurable = store?.written !== undefined;
    const canReplace = !store || isDurable;
    const unanswered = submission.number - (firstNotHeld(backlog) ?? submission).number;
    const waitMs =
      canReplace && !backlog.gatherTimer ? this.pacing.book(backlog.conversation, unanswered) : 0;
    const followsUnsaved = isDurable && backlog.submissions.length > 0;
    const mustWait = !backlog.gatherTimer && (waitMs > 0 || followsUnsaved);
    if (mustWait) backlog.awaited.push(submission.number);
    if (waitMs > 0) backlog.gatherTimer = setTimeout(() => this.sendOnceStored(backlog), waitMs);
    this.resume({ ...submission, last: true });
    this.keep(isDurable ? { ...submission, last: true } : submission);
    if (mustWait && !backlog.gatherTimer) this.sendOnceStored(backlog);
  }

  /** Stores a writer's deltas as this client's own, so that they stay together with its next ones. */
  claim(writer: number): void {
    const submissions = this.backlogs.get(writer)?.submissions ?? [];
    if (!this.carriedOnFrom.has(writer))
      this.carriedOnFrom.set(writer, submissions.at(-1)?.number ?? 0);
    this.keepAgain(writer);
  }

  /** Takes over deltas that are already in the store. */
  adopt(submissions: readonly Submission[]): void {
    for (const submission of submissions.map(withTurn)) {
      // Earlier releases could store one writer's role changes apart, so that they come in any order.
      const backlog = submission.roleOf ? this.backlogs.get(submission.writer) : undefined;
      const index =
        backlog?.submissions.findIndex(({ number }) => number > submission.number) ?? -1;
      const later = index < 0 ? [] : (backlog?.submissions.splice(index) ?? []);
      for (const next of [submission, ...later]) this.resume(next);
    }
    this.takeTurns();
  }

  /** Forgets a conversation's deltas, and returns them as they are stored. */
  withdraw(conversation: string): Submission[] {
    const backlogs = this.of(conversation);
    for (const backlog of backlogs) this.forget(backlog);
    this.tryNext();
    return backlogs.flatMap(({ submissions }) => submissions);
  }

  resendAll(): void {
    if (this.search) this.search = {};
    this.reminders.reconnected();
    for (const backlog of this.backlogs.values()) this.resend(backlog, 0);
  }

  held({ writer, number }: wire.Held): void {
    this.reminders.held(Number(writer), Number(number));
    this.lookAgainAfter(Number(writer));
    const backlog = this.backlogs.get(Number(writer));
    if (!backlog) return;
    backlog.heldNumber = Math.max(backlog.heldNumber, Number(number));
    this.takeTurns();
    this.tryNext();
    this.parts.changed(backlog.conversation);
  }

  /** The history has the writer's deltas up to this number. */
  cameBack(writer: number, number: number): void {
    this.saved(writer, Math.min(number, this.carriedOnFrom.get(writer) ?? Infinity));
  }

  /** The host takes a writer's deltas in order, so this answers the earlier ones too. */
  saved(writer: number, number: number): void {
    this.reminders.answer(writer, number);
    this.lookAgainAfter(writer);
    if (number > (this.carriedOnFrom.get(writer) ?? Infinity)) this.carriedOnFrom.delete(writer);
    const backlog = this.backlogs.get(writer);
    const first = backlog?.submissions[0];
    if (!backlog || !first || number < first.number) return;
    const rest = backlog.submissions.findIndex((it) => it.number > number);
    backlog.submissions.splice(0, rest < 0 ? Infinity : rest);
    if (backlog.submissions.length === 0) this.forget(backlog);
    guarded(() => this.parts.store?.saved(writer, number));
    this.takeTurns();
    this.tryNext();
    this.parts.changed(backlog.conversation);
  }

  refused({ writer, number, reason }: wire.Refused): void {
    this.saved(Number(writer), Number(number) - 1);
    this.reminders.answer(Number(writer), Infinity);
    const backlog = this.backlogs.get(Number(writer));
    if (backlog) this.giveUp(backlog, backlog.submissions, reason);
    this.tryNext();
  }

  /** The server has ended the socket over something malformed. Sending that again would never end. */
  rejected(reason: string): void {
    const trial = this.search?.trial;
    const backlog = trial && this.backlogs.get(trial.writer);
    this.search = trial ? undefined : {};
    if (!backlog) return;
    const lost = backlog.submissions.filter(({ number }) => number >= trial.number);
    this.giveUp(backlog, lost, reason);
  }

  deferred({ writer, number, reason, retryMs }: wire.Deferred): void {
    this.reminders.deferred(Number(writer), retryMs);
    const backlog = this.backlogs.get(Number(writer));
    if (!backlog) return;
    const deferral = (backlog.deferral ??= {
      reason,
      timer: setTimeout(() => this.resend(backlog, backlog.deferral?.number ?? 0), retryMs),
      number: Infinity,
    });
    deferral.number = Math.min(deferral.number, Number(number));
    // A server that has been restored may no longer have what it held.
    backlog.heldNumber = Math.min(backlog.heldNumber, Number(number) - 1);
    this.tryNext();
    this.parts.changed(backlog.conversation);
  }

  close(): void {
    for (const backlog of this.backlogs.values()) {
      this.endGathering(backlog);
      stopTimers(backlog);
    }
  }

  private resume(submission: Submission): void {
    const backlog = this.backlogOf(submission);
    const { submissions } = backlog;
    if (submission.number < (submissions.at(-1)?.number ?? 0)) return;
    const replaced =
      submissions.at(-1)?.number === submission.number ? submissions.pop() : undefined;
    submissions.push(submission);
    this.sinceMs.set(submission, (replaced && this.sinceMs.get(replaced)) ?? performance.now());
    backlog.isComplete = submission.last === true;
    if (submission.turn !== undefined) {
      const earlier = backlog.outOfTurn.filter(({ number }) => number < submission.number);
      backlog.outOfTurn = [...earlier, submission];
    }
    if (this.search) this.tryNext();
    else if (!backlog.deferral && firstWaiting(backlog) === Infinity) this.send(submission);
    this.parts.changed(backlog.conversation);
  }

  private nextTurn(): number {
    const known = [...this.backlogs.values()].flatMap((it) => it.submissions);
    return known.reduce(
      (least, it) => Math.max(least, (it.turn ?? 0) + 1),
      guarded(() => this.parts.store?.shared?.nextTurn()) ?? Date.now(),
    );
  }

  /** Each writer's turn is looked for in the same lists, since an invitation of thousands has as many writers. */
  private takeTurns(): void {
    const shared = this.parts.store?.shared;
    const waiting = [...this.backlogs.values()].filter(
      (it) => it.outOfTurn.length > 0 && !it.turnCheck,
    );
    for (const conversation of new Set(waiting.map((it) => it.conversation))) {
      const own = this.turnsIn(conversation, []);
      const checks = waiting
        .filter((it) => it.conversation === conversation)
        .map((backlog) => ({ backlog, changes: this.dueOf(backlog.outOfTurn, own) }))
        .filter(({ changes }) => changes.length > 0);
      if (!shared) for (const { backlog, changes } of checks) this.sendInTurn(backlog, changes);
      else if (checks.length > 0) void this.checkTurns(conversation, checks, shared);
    }
  }

  private async checkTurns(
    conversation: string,
    checks: readonly TurnCheck[],
    shared: NonNullable<SubmissionStore["shared"]>,
  ): Promise<void> {
    for (const check of checks) check.backlog.turnCheck = check;
    // A store that fails must not keep them from the server.
    const stored = await guarded(() => shared.unanswered(conversation))?.catch(() => []);
    if (checks.every((check) => check.backlog.turnCheck !== check)) return;
    const unanswered = (stored ?? []).filter((it) => !this.reminders.hasAnswer(it)).map(withTurn);
    const others = this.turnsIn(conversation, unanswered);
    for (const check of checks) {
      const { backlog, changes } = check;
      if (backlog.turnCheck !== check) continue;
      const due = this.dueOf(changes, others);
      this.sendInTurn(backlog, due);
      const next = changes[due.length];
      // During a search, what the server calls malformed must be the delta on trial.
      if (next && !this.search) this.remindBefore(next, unanswered);
      const again = () => {
        backlog.turnCheck = undefined;
        this.takeTurns();
      };
      if (next) check.timer = setTimeout(again, TURN_CHECK_MS);
      else backlog.turnCheck = undefined;
    }
    this.takeTurns();
  }

  /** The server has spoken of a writer's deltas, which may be another client's that hold up this one's. */
  private lookAgainAfter(writer: number): void {
    if (!this.reminders.covers(writer)) return;
    for (const backlog of this.backlogs.values()) {
      clearTimeout(backlog.turnCheck?.timer);
      if (backlog.turnCheck?.timer) backlog.turnCheck = undefined;
    }
    this.takeTurns();
  }

  /** Repeats other clients' earlier deltas whose turn has come, each after its writer's earlier deltas. */
  private remindBefore(
    { conversation, turn = 0 }: Submission,
    stored: readonly Submission[],
  ): void {
    for (const writer of new Set(stored.map((it) => it.writer))) {
      if (this.backlogs.has(writer)) continue;
      const deltas = stored
        .filter((it) => it.writer === writer)
        .sort((a, b) => a.number - b.number);
      const earlier = deltas.filter((it) => (it.turn ?? Infinity) < turn);
      const last = this.dueOf(earlier, this.turnsIn(conversation, stored)).at(-1);
      if (last) this.reminders.remind(deltas.filter(({ number }) => number <= last.number));
    }
  }

  /** The deltas with turns, of this client's and of those others. */
  private turnsIn(conversation: string, stored: readonly Submission[]): Submission[] {
    const own = this.of(conversation).flatMap((it) => it.submissions);
    return [...own, ...stored].filter(({ turn }) => turn !== undefined);
  }

  /** One writer's deltas with turns, as far as they follow none of the others. */
  private dueOf(changes: readonly Submission[], others: readonly Submission[]): Submission[] {
    const isHeld = (it: Submission) => this.isHeld(it);
    const end = changes.findIndex((change) => others.some((it) => mustFollow(change, it, isHeld)));
    return changes.slice(0, end < 0 ? undefined : end);
  }

  private isHeld({ writer, number }: Submission): boolean {
    return number <= (this.backlogs.get(writer)?.heldNumber ?? this.reminders.heldNumber(writer));
  }

  private sendInTurn(backlog: Backlog, due: readonly Submission[]): void {
    backlog.outOfTurn = backlog.outOfTurn.filter((it) => !due.includes(it));
    if (due[0] && !backlog.deferral) this.resend(backlog, due[0].number);
  }

  private giveUp(backlog: Backlog, lost: readonly Submission[], reason: string): void {
    const { conversation, writer } = backlog;
    const { text, others } = (lost[0] && this.parts.typingFrom(lost[0])) ?? typingInDeltas(lost);
    const refusal = { conversation, writer, reason, text, undone: others };
    this.forget(backlog);
    this.refusals.set(conversation, refusal);
    guarded(() => this.parts.store?.refused(refusal));
    this.takeTurns();
    this.parts.refused(refusal, lost[0]?.number ?? Infinity);
    this.parts.changed(conversation);
  }

  private backlogOf({ conversation, writer }: Submission): Backlog {
    const backlog = this.backlogs.get(writer) ?? {
      conversation,
      writer,
      submissions: [],
      heldNumber: 0,
      isComplete: false,
      awaited: [],
      outOfTurn: [],
    };
    this.backlogs.set(writer, backlog);
    return backlog;
  }

  private keep(submission: Submission): void {
    guarded(() => this.parts.store?.add(submission));
  }

  private keepAgain(writer: number): void {
    if (!this.parts.store?.written) return;
    for (const it of this.backlogs.get(writer)?.submissions ?? []) this.keep(it);
  }

  /** Otherwise a crash could leave the store with a delta other than the one that was sent. */
  private sendOnceStored(backlog: Backlog): void {
    clearTimeout(backlog.gatherTimer);
    backlog.gatherTimer = undefined;
    const number = backlog.awaited.at(-1) ?? 0;
    const stopWaiting = () => {
      const wasFirst = backlog.awaited[0] === number;
      backlog.awaited = backlog.awaited.filter((other) => other !== number);
      if (wasFirst && !backlog.deferral && this.backlogs.get(backlog.writer) === backlog)
        this.resend(backlog, number);
    };
    // A store that fails must not keep typing from the server.
    const written = guarded(() => this.parts.store?.written?.());
    if (written) written.then(stopWaiting, stopWaiting);
    else stopWaiting();
  }

  private forget(backlog: Backlog): void {
    stopTimers(backlog);
    this.backlogs.delete(backlog.writer);
  }

  private resend(backlog: Backlog, fromNumber: number): void {
    clearTimeout(backlog.deferral?.timer);
    backlog.deferral = undefined;
    for (const submission of backlog.submissions) {
      if (submission.number >= firstWaiting(backlog)) break;
      if (this.search && submission.number > backlog.heldNumber) break;
      if (submission.number >= fromNumber) this.send(submission);
    }
    this.tryNext();
  }

  /** During a search, sends the next delta once the last has an answer. Writers take turns. */
  private tryNext(): void {
    if (!this.search) return;
    const due = (backlog: Backlog | undefined) => {
      const next = backlog && !backlog.deferral ? firstNotHeld(backlog) : undefined;
      return backlog && next && next.number < firstWaiting(backlog) ? next : undefined;
    };
    const { trial } = this.search;
    if (trial && due(this.backlogs.get(trial.writer))?.number === trial.number) return;
    const backlogs = [...this.backlogs.values()];
    const after = backlogs.findIndex(({ writer }) => writer === trial?.writer) + 1;
    const next = [...backlogs.slice(after), ...backlogs].map(due).find(Boolean);
    this.search = backlogs.some(firstNotHeld) ? { trial: next } : undefined;
    if (next) this.send(next);
  }

  private send({ conversation, bytes }: Submission): void {
    this.parts.send({ case: "submit", value: { conversation, delta: bytes } });
  }
}

function firstNotHeld({ submissions, heldNumber }: Backlog): Submission | undefined {
  return submissions[Math.max(0, heldNumber + 1 - (submissions[0]?.number ?? 0))];
}

/** The number from which deltas may not be sent yet. */
function firstWaiting({ awaited, outOfTurn }: Backlog): number {
  return Math.min(awaited[0] ?? Infinity, outOfTurn[0]?.number ?? Infinity);
}

function stopTimers(backlog: Backlog): void {
  clearTimeout(backlog.deferral?.timer);
  clearTimeout(backlog.gatherTimer);
  clearTimeout(backlog.turnCheck?.timer);
  backlog.turnCheck = undefined;
}
