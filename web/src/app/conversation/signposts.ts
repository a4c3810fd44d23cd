import { signal } from "@preact/signals";
import { fold, highlight, wordsOf } from "../ui/highlight";
import type { Row } from "./outline";
import type { Stage } from "./stage";

/** How many messages of some kind lie off the screen in one direction, and the nearest of them. */
export class Signpost {
  readonly count = signal(0);
  nearest: number | undefined;
}

/** Some messages, and which way they lie. */
class Trail {
  ids = new Set<number>();
  readonly above = new Signpost();
  readonly below = new Signpost();

  update(rows: readonly Row[], firstInView: number, lastInView: number): void {
    const above: number[] = [];
    const below: number[] = [];
    if (this.ids.size > 0) {
      rows.forEach(({ message }, index) => {
        if (!this.ids.has(message.id) || message.gone) return;
        if (index < firstInView) above.push(message.id);
        if (index > lastInView) below.push(message.id);
      });
    }
    [this.above.count.value, this.above.nearest] = [above.length, above.at(-1)];
    [this.below.count.value, this.below.nearest] = [below.length, below[0]];
  }
}

/** Points to what is off the screen: in a tree of messages, news can turn up anywhere. */
export class Signposts {
  /** Messages that others have changed, and that have not been on the screen since. */
  readonly news = new Trail();
  readonly matches = new Trail();
  private query = "";

  constructor(private readonly stage: Stage) {}

  search(query: string): void {
    this.query = query;
    this.matches.ids = new Set(bestMatches(this.stage.rows, query));
    this.matches.above.count.value = this.matches.below.count.value = 0;
    this.markWords();
    this.update();
  }

  /** Call it after the rows have changed or moved. */
  update(): void {
    const { news, matches } = this;
    const { rows, list } = this.stage;
    if (this.query) this.markWords();
    if (!list || news.ids.size + matches.ids.size === 0) return;
    const inView = list.inView();
    const [first, last] = [inView[0], inView.at(-1)];
    if (first === undefined || last === undefined) return;
    for (const { message } of rows.slice(first, last + 1)) news.ids.delete(message.id);
    news.update(rows, first, last);
    matches.update(rows, first, last);
  }

  private markWords(): void {
    const texts = [...this.stage.editors.values()].map(({ view }) => view.dom);
    highlight("in-messages", texts, this.query);
  }
}

/** The ids of the messages that have the most of a search's words. */
export function bestMatches(rows: readonly Row[], query: string): number[] {
  const words = wordsOf(query);
  if (words.length === 0) return [];
  const scores = rows.map(({ message }) => {
    const text = fold(message.text);
    return words.filter((word) => text.includes(word)).length;
  });
  const best = scores.reduce((most, score) => Math.max(most, score), 1);
  return rows.flatMap(({ message }, index) => (scores[index] === best ? [message.id] : []));
}
