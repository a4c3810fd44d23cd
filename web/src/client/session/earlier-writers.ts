import type { Backlog } from "./outbox";
import type { Submission } from "./writer";

/** One writer's deltas, whichever client sends them. */
export type Unanswered = Readonly<Pick<Backlog, "writer" | "isComplete">> & {
  readonly submissions: readonly Submission[];
};

/**
 * What one document knows of its account's other writers. A writer's unsaved deltas count the text
 * of its saved ones, so they fit only a document that holds all of those.
 */
export class EarlierWriters {
  /** By writer: its deltas up to `number` are in the history by `version`. */
  private readonly saved = new Map<number, { number: number; version: number }>();
  /** By writer: the last of its deltas that did not fit. */
  private readonly unfit = new Map<number, number>();

  /** The newest of these that another client may carry on. */
  choose(backlogs: readonly Unanswered[]): readonly Submission[] {
    const mayFit = ({ writer, submissions, isComplete }: Unanswered) =>
      isComplete && this.unfit.get(writer) !== submissions.at(-1)?.number;
    return backlogs.findLast(mayFit)?.submissions ?? [];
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

  /** The writer's deltas up to this one do not fit this history, or are all in it. */
  ruleOut({ writer, number }: Submission): void {
    this.unfit.set(writer, number);
  }
}
