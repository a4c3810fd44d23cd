export const LONGEST_GATHER_MS = 700;

/** How far apart a server that is past its capacity wants each conversation's deltas. */
export class Pacing {
  private readonly asked = new Map<string, { gatherMs: number; lastMs: number }>();

  /** The latest word stands. */
  ask(conversation: string, gatherMs: number): void {
    const lastMs = this.asked.get(conversation)?.lastMs ?? performance.now();
    if (gatherMs === 0) this.asked.delete(conversation);
    else this.asked.set(conversation, { gatherMs: Math.min(gatherMs, LONGEST_GATHER_MS), lastMs });
  }

  /** Books the time for a new delta, and returns how long it must wait. After a pause, that is 0. */
  book(conversation: string): number {
    const asked = this.asked.get(conversation);
    if (!asked) return 0;
    const nowMs = performance.now();
    asked.lastMs = Math.max(nowMs, Math.min(asked.lastMs, nowMs) + asked.gatherMs);
    return asked.lastMs - nowMs;
  }
}
