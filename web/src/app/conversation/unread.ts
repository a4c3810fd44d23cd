import type { HttpApi, Message, Step } from "../../client";
import { isCall } from "./calls";

/** How far to look for what is new at a time. */
const MOST_VERSIONS = 5000;
/** A page of large changes is short. These come to about 4 MiB. */
const MOST_PAGES = 16;

/** By the id of a message: the version before a change of it that the reader has yet to see. */
export type News = Map<number, number>;

export interface Reading {
  readonly conversation: string;
  readonly reader: string;
  readonly messages: readonly Pick<Message, "id" | "author" | "editors" | "timeMs" | "changedMs">[];
}

export interface Found {
  readonly news: News;
  /** In messages that the reader knew: how many items, deleted ones too, stand before the news. */
  readonly places?: ReadonlyMap<number, number>;
  /** In the same way, where the reader is newly mentioned. Without it, any mention may be new. */
  readonly calls?: ReadonlyMap<number, readonly number[]>;
  /** On a first visit: a message that calls the reader by name, before a later mention of everyone. */
  readonly calling?: number;
  /** The last version that was read, if there are more. Later news has it for its own. */
  readonly guessedFrom?: number;
}

/**
 * The messages that others edited after a version. Past the changes that it gets, their times say.
 * Throws if it gets none, since there is then no time to compare with.
 */
export async function editedByOthers(
  api: Pick<HttpApi, "changes">,
  { conversation, reader, messages }: Reading,
  after: number,
): Promise<Found> {
  const news: News = new Map();
  const places = new Map<number, number>();
  const calls = new Map<number, number[]>();
  const added = new Set<number>();
  let [version, untilMs] = [after, 0];
  for (let pages = 0; pages < MOST_PAGES && version - after < MOST_VERSIONS; pages++) {
    const page = await api
      .changes(conversation, version, after + MOST_VERSIONS - version)
      .catch((error: unknown) => {
        if (pages === 0) throw error;
      });
    if (!page) break;
    for (const { author, ops, timeMs } of page.changes) {
      for (const op of ops) {
        if (op.kind === "addMessage" && author !== reader) added.add(op.id);
        if (op.kind !== "edit") continue;
        const place = places.get(op.message);
        if (place !== undefined) places.set(op.message, moved(place, op.steps));
        const earlier = calls.get(op.message)?.map((call) => moved(call, op.steps)) ?? [];
        calls.set(op.message, earlier.concat(author === reader ? [] : callsIn(op.steps, reader)));
        if (author === reader || news.has(op.message)) continue;
        news.set(op.message, version);
        if (!added.has(op.message)) places.set(op.message, op.steps[0]?.keep ?? 0);
      }
      [version, untilMs] = [version + 1, timeMs];
    }
    if (!page.more) return { news, places, calls };
  }
  for (const id of changedSince(untilMs, reader, messages))
    if (!news.has(id)) news.set(id, version);
  return { news, places, guessedFrom: version };
}

/**
 * Adds what came after a version whose changes cannot be read. The server says only how many messages
 * have `unread` text. None of that is older than the last so many messages that others began.
 */
export function withHiddenNews(
  found: Found,
  { reader, messages }: Reading,
  after: number,
  unread: number,
): Found {
  if (unread === 0) return found;
  const sinceMs = messages.filter(({ author }) => author !== reader).at(-unread)?.timeMs ?? 0;
  const [news, places, calls] = [new Map(found.news), new Map(found.places), new Map(found.calls)];
  for (const id of changedSince(sinceMs, reader, messages)) {
    news.set(id, after);
    places.delete(id);
    calls.delete(id);
  }
  return { ...found, news, places, calls };
}

function changedSince(sinceMs: number, reader: string, messages: Reading["messages"]): number[] {
  return messages
    .filter(({ author, editors }) => author !== reader || editors.length > 0)
    .filter(({ timeMs, changedMs }) => Math.max(timeMs, changedMs) >= sinceMs)
    .map(({ id }) => id);
}

function callsIn(steps: readonly Step[], reader: string): number[] {
  let position = 0;
  return steps.flatMap((step) => {
    const start = position + step.keep;
    position = start + countOf(step);
    const isAloud = step.kind !== "delete" && step.attributes.get("silent") !== "1";
    return isAloud && isCall(step.attributes, reader) ? start : [];
  });
}

function countOf(step: Step): number {
  return step.kind === "insert" ? Array.from(step.text).length : step.count;
}

/** Where an edit leaves the item that was at `place`. Deleted items keep theirs. */
function moved(place: number, steps: readonly Step[]): number {
  let position = 0;
  for (const step of steps) {
    position += step.keep;
    if (position > place) break;
    const count = countOf(step);
    position += count;
    if (step.kind === "insert") place += count;
  }
  return place;
}
