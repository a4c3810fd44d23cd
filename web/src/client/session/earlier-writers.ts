import type { Backlog } from "./outbox";
import type { Submission } from "./submission";

/**
 * What one document knows of its account's other writers. A writer's unsaved deltas count the text
 * of its saved ones, so they fit only a document that holds all of those.
 */
export class EarlierWriters {
  /** By writer: its deltas up to `number` are in the history by `version`. */
  private readonly saved = new Map<number, { number: number; version: number }>();
  private readonly unfit = new Set<number>();

  /** The newest of these that another client may carry on. */
  choose(backlogs: readonly Readonly<Backlog>[]): readonly Submission[] {
    return (
      backlogs.findLast((it) => it.isComplete && !this.unfit.has(it.writer))?.submissions ?? []
    );
  }

  /** Whether `version` holds all that came before this delta. Undefined if only a snapshot can tell. */
  precede({ writer, number }: Submission, version: number): boolean | undefined {
    const saved = this.saved.get(writer);
    return number === 1 || (saved && saved.number >= number - 1 && saved.version <= version);
  }

  noteSaved(writer: number, number: number, version: number): void {
    this.saved.set(writer, { number, version });
  }

  /** For a document that has passed over versions without seeing who wrote them. */
  forgetSaved(): void {
    this.saved.clear();
  }

  /** The writer's deltas do not fit this history. */
  ruleOut(writer: number): void {
    this.unfit.add(writer);
  }
}
