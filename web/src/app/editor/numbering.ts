import type { LineAttrs } from "./schema";

/** Counts list items, line by line, as styles/text.css does. */
export class Numbering {
  private readonly counts: number[] = [];

  /** The number that an item at this depth would show if it came next. */
  upcoming(indent: number): number {
    return (this.counts[indent] ?? 0) + 1;
  }

  /** Takes the next line, and returns its number. A line that is not numbered has 0. */
  count({ line, indent, start, continues }: LineAttrs): number {
    const step = continues ? this.upcoming(indent) - 1 : (start ?? this.upcoming(indent));
    this.counts.length = indent;
    return (this.counts[indent] = line === "number" ? step : 0);
  }
}
