import type { Conversation } from "../../client";

/** As many as an entry of the inbox lists. */
export const MOST_FOLLOWED_PEOPLE = 50;

/** If each of a crowd asked the server whenever one of them came or went, they would swamp it. */
export function isCrowded({ document }: Conversation): boolean {
  return (document?.participants.size ?? 0) > MOST_FOLLOWED_PEOPLE;
}
