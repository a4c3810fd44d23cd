/** Runs a task at once when asked, but never twice at a time, and with a gap between runs. */
export class Throttle {
  private busy = false;
  private again = false;
  private cancelled = false;

  /** The task must handle its own errors. */
  constructor(
    private readonly gapMs: number,
    private readonly task: () => Promise<void>,
  ) {}

  request(): void {
    this.again = this.busy;
    if (this.busy || this.cancelled) return;
    this.busy = true;
    void this.task().finally(() => setTimeout(() => this.rested(), this.gapMs));
  }

  cancel(): void {
    this.cancelled = true;
  }

  private rested(): void {
    this.busy = false;
    if (this.again) this.request();
  }
}
