import { HttpError } from "../../client";
import { isPassing } from "./explanations";

const FIRST_PAUSE_MS = 500;
const LONGEST_PAUSE_MS = 10_000;

/** Runs a task at once when asked, but never twice at a time, and with a gap between runs. */
export class Throttle {
  private busy = false;
  private again = false;
  private cancelled = false;
  private failed = false;
  private pauseMs = FIRST_PAUSE_MS;
  private repeat: ReturnType<typeof setTimeout> | undefined;

  /** The task must handle its own errors. */
  constructor(
    private readonly gapMs: number,
    private readonly task: () => Promise<void>,
  ) {}

  request(): void {
    this.again = this.busy;
    if (this.busy || this.cancelled) return;
    clearTimeout(this.repeat);
    this.busy = true;
    this.failed = false;
    void this.task().finally(() => setTimeout(() => this.rested(), this.gapMs));
  }

  /** For the task's failed calls. If the failure may pass, it runs again, ever more rarely. */
  readonly retryIfPassing = (error: unknown): undefined => {
    this.failed ||= isPassing(error);
    if (error instanceof HttpError) this.pauseMs = Math.max(this.pauseMs, error.retryAfterMs);
  };

  cancel(): void {
    this.cancelled = true;
  }

  private rested(): void {
    this.busy = false;
    if (this.failed) this.repeat = setTimeout(() => this.request(), this.pauseMs);
    this.pauseMs = this.failed ? Math.min(2 * this.pauseMs, LONGEST_PAUSE_MS) : FIRST_PAUSE_MS;
    if (this.again) this.request();
  }
}
