import type { HttpApi } from "../../client";

/** How far past the last visit to look for what is new. */
const MOST_VERSIONS = 5000;
/** A page of large changes is short. These come to about 4 MiB. */
const MOST_PAGES = 16;

/** The messages that others edited after a version, as far as the server says. */
export async function editedByOthers(
  api: Pick<HttpApi, "changes">,
  conversation: string,
  after: number,
  reader: string,
): Promise<Set<number>> {
  const messages = new Set<number>();
  for (let pages = 0, seen = 0; pages < MOST_PAGES && seen < MOST_VERSIONS; pages++) {
    const page = await api
      .changes(conversation, after + seen, MOST_VERSIONS - seen)
      .catch(() => undefined);
    if (!page) break;
    for (const { author, ops } of page.changes) {
      for (const op of ops) if (op.kind === "edit" && author !== reader) messages.add(op.message);
    }
    if (!page.more) break;
    seen += page.changes.length;
  }
  return messages;
}
