import type { Conversation } from "../../client";
import type { Session } from "../account/session";
import { parseParent, type Route } from "../shell/route";

/**
 * What a private reply answers. Anyone can set the attribute, so where the server has listed the
 * conversation, its word counts: it checks that everyone here takes part there.
 */
export function parentOf({ inbox }: Session, { id, document }: Conversation): Route | undefined {
  const entry = inbox.view.value?.entries.find((listed) => listed.id === id);
  return parseParent(entry ? entry.parent : document?.attributes.get("parent"));
}
