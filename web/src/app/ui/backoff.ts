/** For a call that has failed. */
export const RETRY_GAPS = { firstMs: 1000, longestMs: 10_000 };

/** The gaps between repeats of something. They double while it goes on, and start afresh after a lull. */
export class Backoff {
  private gapMs = 0;
  private usedAt = -Infinity;

  constructor(private readonly gaps: { readonly firstMs: number; readonly longestMs: number }) {}

  get isFresh(): boolean {
    return performance.now() - this.usedAt > 2 * this.gaps.longestMs;
  }

  /** It happens now. Returns how long to leave before the next time. */
  next(): number {
    this.gapMs = this.isFresh ? this.gaps.firstMs : Math.min(2 * this.gapMs, this.gaps.longestMs);
    this.usedAt = performance.now();
    return this.gapMs;
  }

  reset(): void {
    this.usedAt = -Infinity;
  }
}
