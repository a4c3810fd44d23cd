import { signal } from "@preact/signals";
import { Listeners } from "../../client";
import { fold, highlight, wordsOf } from "../ui/highlight";
import { noteCalls, type Side, sightCalls, unseenCalls } from "./calls";
import { isGone, type Row } from "./outline";
import type { Scene } from "./scene";
import type { Found, News } from "./unread";

/** How many messages of some kind lie off the screen in one direction, and the nearest of them. */
export class Signpost {
  readonly count = signal(0);
  nearest: number | undefined;
}

/** Some messages, and which way they lie. */
class Trail {
  readonly above = new Signpost();
  readonly below = new Signpost();

  update(
    ids: Set<number> | News,
    rows: readonly Row[],
    firstInView: number,
    lastInView: number,
    sides?: ReadonlyMap<number, Side | undefined>,
  ): void {
    const above: number[] = [];
    const below: number[] = [];
    if (ids.size > 0) {
      rows.forEach(({ message }, index) => {
        if (!ids.has(message.id) || isGone(message)) return;
        const side = sides?.get(message.id);
        if (index < firstInView || side === "above") above.push(message.id);
        if (index > lastInView || side === "below") below.push(message.id);
      });
    }
    [this.above.count.value, this.above.nearest] = [above.length, above.at(-1)];
    [this.below.count.value, this.below.nearest] = [below.length, below[0]];
  }
}

/** Points to what is off the screen: in a tree of messages, news can turn up anywhere. */
export class Signposts {
  /** Messages that others have changed, until they and their new calls have been on the screen. */
  readonly unseen: News = new Map();
  /** Fires when some of those have been seen. */
  readonly sightings = new Listeners();
  readonly news = new Trail();
  readonly matches = new Trail();
  /** As in `Found`. */
  guessedFrom: number | undefined;
  query = "";
  private matched = new Set<number>();
  /** The messages that were on the screen last, kept until it is known which are new. */
  private early: number[] | undefined = [];

  constructor(private readonly stage: Scene) {}

  search(query: string): void {
    this.query = query;
    this.matched = new Set(bestMatches(this.stage.rows, query));
    this.matches.above.count.value = this.matches.below.count.value = 0;
    this.markWords();
    this.update();
  }

  /** What was new when the conversation opened. */
  addNews({ news, calls, guessedFrom }: Found): void {
    this.guessedFrom = guessedFrom;
    for (const [id, version] of news) {
      this.unseen.set(id, version);
      const [message, places] = [this.stage.document.message(id), calls?.get(id)];
      if (message && places?.length !== 0) noteCalls(message, this.stage.author, places);
    }
    // The conversation may have been left meanwhile.
    if (!this.stage.list) for (const id of this.early ?? []) this.see(id);
    this.early = undefined;
    this.update();
  }

  /** Takes what was found after `guessedFrom` in place of the guesses. */
  refine({ news, guessedFrom }: Found): void {
    for (const [id, before] of this.unseen)
      if (before === this.guessedFrom) this.unseen.set(id, news.get(id) ?? before);
    this.guessedFrom = guessedFrom;
  }

  markAllRead(): void {
    for (const id of this.unseen.keys()) this.stage.document.message(id)?.forgetMentions();
    this.unseen.clear();
    this.news.update(this.unseen, [], 0, 0);
    this.sightings.notify();
  }

  /** The highest read mark that leaves every unseen message unread. */
  seenUpTo(version: number): number {
    let seen = version;
    for (const [id, before] of this.unseen) {
      const message = this.stage.document.message(id);
      if (message && !isGone(message)) seen = Math.min(seen, before);
    }
    return seen;
  }

  /** Call it after the rows have changed or moved. */
  update(): void {
    const { unseen, matched } = this;
    const { rows, list, conversation } = this.stage;
    if (this.query) this.markWords();
    if (!list || (unseen.size + matched.size === 0 && !(this.early && conversation))) return;
    const inView = list.inView();
    const [first, last] = [inView[0], inView.at(-1)];
    if (first === undefined || last === undefined) return;
    const shown = document.hidden ? [] : rows.slice(first, last + 1).map((row) => row.message);
    this.early &&= shown.map(({ id }) => id);
    const { size } = unseen;
    const sides = new Map(shown.map((message) => [message.id, sightCalls(this.stage, message)]));
    for (const { id } of shown) this.see(id);
    this.news.update(unseen, rows, first, last, sides);
    this.matches.update(matched, rows, first, last);
    if (unseen.size < size) this.sightings.notify();
  }

  private see(id: number): void {
    const message = this.stage.document.message(id);
    if (!message || unseenCalls(message, this.stage.author).length === 0) this.unseen.delete(id);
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
