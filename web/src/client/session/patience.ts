const MOST = 1 << 14;
/** On a slow link, a larger frame takes longer than a node's promises allow for. */
export const SMALL_FRAME_BYTES = 4 << 10;
/** What a client has missed follows the answers to its Opens within this. */
const SETTLING_MS = 2000;
/** A link counts as slow for this long after it was seen to be. An Open gets as long to be answered. */
const CALM_MS = 20_000;

/**
 * By how much to stretch a node's promises. A browser cannot see a frame arriving, so a large one
 * looks like silence, and starts again on the next socket. This doubles with each open socket that
 * is given up, until the frame fits. It ends once a socket has caught up with no frame being late,
 * since the last one was then dead, and not slow.
 */
export class Patience {
  factor = 1;
  private openedAt = 0;
  private answeredAt: number | undefined;
  private heardAt = 0;
  private slowAt = -Infinity;

  grow(): void {
    this.factor = Math.min(MOST, 2 * this.factor);
  }

  opened(): void {
    this.openedAt = this.heardAt = performance.now();
    this.answeredAt = undefined;
  }

  /** `promisedMs` is what the frame before allowed for this one, or 0. */
  heard(bytes: number, promisedMs: number, areOpensAnswered: boolean): void {
    const now = performance.now();
    if (bytes > SMALL_FRAME_BYTES && now - this.heardAt > (promisedMs || SETTLING_MS))
      this.slowAt = now;
    this.heardAt = now;
    this.answeredAt = areOpensAnswered ? (this.answeredAt ?? now) : undefined;
    const isSettled =
      this.answeredAt === undefined
        ? now - this.openedAt > CALM_MS
        : now - this.answeredAt >= SETTLING_MS;
    if (isSettled && now - this.slowAt > CALM_MS) this.factor = 1;
  }
}
