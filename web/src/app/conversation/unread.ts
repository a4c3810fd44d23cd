import type { HttpApi, Message } from "../../client";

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
  let [version, untilMs] = [after, 0];
  for (let pages = 0; pages < MOST_PAGES && version - after < MOST_VERSIONS; pages++) {
    const page = await api
      .changes(conversation, version, after + MOST_VERSIONS - version)
      .catch((error: unknown) => {
        if (pages === 0) throw error;
      });
    if (!page) break;
    for (const { author, ops, timeMs } of page.changes) {
      for (const op of ops)
        if (op.kind === "edit" && author !== reader && !news.has(op.message))
          news.set(op.message, version);
      [version, untilMs] = [version + 1, timeMs];
    }
    if (!page.more) return { news };
  }
  for (const { id, author, editors, timeMs, changedMs } of messages) {
    const isOthers = author !== reader || editors.length > 0;
    if (isOthers && Math.max(timeMs, changedMs) >= untilMs && !news.has(id)) news.set(id, version);
  }
  return { news, guessedFrom: version };
}
