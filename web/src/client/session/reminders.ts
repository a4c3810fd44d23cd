import type { Submission } from "./submission";

/**
 * Repeats other clients' stored deltas that hold up this one's, since those clients may be stopped, and
 * only the server can say what it holds. A repeat is harmless and gets its first answer. The deltas stay theirs: nothing is stored, shown
 * or carried on here, and they deal with a refusal when they hear of it themselves.
 */
export class Reminders {
  /** By writer: the last delta that was repeated, and when to do so again, by `performance.now()`. */
  private readonly planned = new Map<number, { number: number; atMs: number }>();
  /** By writer: the deltas up to this number have their answers. */
  private readonly answered = new Map<number, number>();
  /** By writer: the server holds the deltas up to this number. */
  private readonly heldNumbers = new Map<number, number>();

  constructor(private readonly send: (submission: Submission) => void) {}

  hasAnswer({ writer, number }: Submission): boolean {
    return number <= (this.answered.get(writer) ?? 0);
  }

  heldNumber(writer: number): number {
    return this.heldNumbers.get(writer) ?? 0;
  }

  /** Takes one writer's deltas from its oldest, for as long as they hold something up. */
  remind(submissions: readonly Submission[]): void {
    const last = submissions.at(-1);
    if (!last) return;
    const plan = this.planned.get(last.writer);
    if (plan?.number === last.number && plan.atMs > performance.now()) return;
    this.planned.set(last.writer, { number: last.number, atMs: Infinity });
    for (const submission of submissions) this.send(submission);
  }

  /** Whether it has repeated some of the writer's. */
  covers(writer: number): boolean {
    return this.planned.has(writer);
  }

  answer(writer: number, number: number): void {
    if (this.planned.has(writer))
      this.answered.set(writer, Math.max(number, this.answered.get(writer) ?? 0));
  }

  held(writer: number, number: number): void {
    if (this.planned.has(writer))
      this.heldNumbers.set(writer, Math.max(number, this.heldNumber(writer)));
  }

  deferred(writer: number, retryMs: number): void {
    const plan = this.planned.get(writer);
    if (plan) plan.atMs = performance.now() + retryMs;
  }

  reconnected(): void {
    for (const plan of this.planned.values()) if (plan.atMs === Infinity) plan.atMs = 0;
  }
}
