import type { Presence } from "./presence";

const GAP_MS = 120;
/** With nobody else here, it only has to be near the truth for whoever comes. */
const LONE_GAP_MS = 2000;
const REPEAT_MS = 5000;

/** Decides when a writer's own cursor is sent. */
export class OwnCursor {
  private sentAt = -Infinity;
  private due: ReturnType<typeof setTimeout> | undefined;
  /** For a repeat, or for the end of some typing. */
  private later: ReturnType<typeof setTimeout> | undefined;

  /** `transmit` returns whether there is a cursor to send. */
  constructor(
    private readonly presence: Presence,
    private readonly transmit: (read: number) => boolean,
  ) {}

  moved(): void {
    const isAlone = this.presence.isLasting && this.presence.count === 0;
    this.sendAfter(this.sentAt + (isAlone ? LONE_GAP_MS : GAP_MS) - performance.now());
  }

  /** Those who are here infer the move. Whoever comes later needs to know where it ended. */
  movedByEdit(): void {
    if (!this.presence.isLasting) return;
    clearTimeout(this.later);
    this.later = setTimeout(() => this.send(), REPEAT_MS);
  }

  sendAfter(delayMs: number): void {
    clearTimeout(this.due);
    this.due = setTimeout(() => this.send(), Math.max(0, delayMs));
  }

  send(read = 0): void {
    this.stop();
    if (!this.transmit(read)) return;
    this.sentAt = performance.now();
    if (!this.presence.isLasting)
      this.later = setTimeout(() => this.presence.isLasting || this.send(), REPEAT_MS);
  }

  stop(): void {
    clearTimeout(this.due);
    clearTimeout(this.later);
  }
}
