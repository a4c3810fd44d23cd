import { LONGEST_GATHER_MS } from "./pacing";

const DOUBT_MEMORY_MS = 20_000;
const DOUBT_MS = 600;
const MAX_DOUBTS = 5;
/** The end of a wait is timed apart, so that no freeze of this page can span it unnoticed. */
const LAST_CHANCE_MS = 100;
const LATE_MS = LAST_CHANCE_MS / 2;
/** An idle client's promise, unless its node has a crowd. */
const IDLE_PROMISE_MS = 3000;
const MOST_CROWD_MS = 8000;
/** By then a standby's node has called, if this one has failed and is not just slow. */
const STANDBY_MS = 3000;
/** One socket that is given up is a failed node. More are likelier to be a slow link. */
const FAILOVER_PATIENCE = 2;
const MS_PER_PATIENCE = 1000;

/**
 * Holds a node to the promises in its frames. Each doubt lengthens the allowance for a while, so a
 * busy node or a poor network causes few.
 */
export class Watchdog {
  /** How soon the node answers a submit. 0 promises nothing. */
  answerMs = 0;
  /** What the node's crowd last added to an idle promise: a millisecond for each client. */
  crowdMs = 0;
  /** A node that asks for edits to be gathered is short of time, and so are its siblings. */
  gatherMs = 0;
  /** Promises then tell nothing of a crowd. */
  isDozing = false;
  private dueAt = Infinity;
  private doubts = 0;
  private doubtedAt = 0;
  private timer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    private readonly overdue: () => void,
    private readonly hasStandby: () => boolean,
    private readonly patience: () => number,
  ) {}

  /** A frame arrived, and promised the next. */
  heard(nextMs: number): void {
    this.stop();
    if (performance.now() - this.doubtedAt > DOUBT_MEMORY_MS) this.doubts = 0;
    if (nextMs >= IDLE_PROMISE_MS && !this.isDozing)
      this.crowdMs = Math.min(nextMs - IDLE_PROMISE_MS, MOST_CROWD_MS);
    this.expect(nextMs);
  }

  submitted(): void {
    this.expect(this.answerMs);
  }

  stop(): void {
    clearTimeout(this.timer);
    this.dueAt = Infinity;
  }

  private expect(promisedMs: number, excused = false): void {
    const allowedMs =
      promisedMs +
      this.doubts * DOUBT_MS +
      Math.min(this.gatherMs, LONGEST_GATHER_MS) +
      (this.patience() > FAILOVER_PATIENCE ? this.patience() * MS_PER_PATIENCE : 0) +
      (this.hasStandby() ? STANDBY_MS : 0);
    if (promisedMs === 0 || performance.now() + allowedMs >= this.dueAt) return;
    clearTimeout(this.timer);
    this.dueAt = performance.now() + allowedMs;
    this.wait(allowedMs, excused);
  }

  private wait(leftMs: number, excused: boolean): void {
    const isLast = leftMs <= LAST_CHANCE_MS;
    const delayMs = isLast ? leftMs : leftMs - LAST_CHANCE_MS;
    const ringAt = performance.now() + delayMs;
    this.timer = setTimeout(() => {
      if (!excused && performance.now() - ringAt > LATE_MS) {
        // This page was frozen itself, and frames may be waiting unread.
        this.stop();
        this.expect(DOUBT_MS, true);
        return;
      }
      if (!isLast) {
        this.wait(LAST_CHANCE_MS, excused);
        return;
      }
      this.doubts = Math.min(this.doubts + 1, MAX_DOUBTS);
      this.doubtedAt = performance.now();
      this.overdue();
    }, delayMs);
  }
}
