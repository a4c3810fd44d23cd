import type { Conversation } from "../../client";
import type { Session } from "../account/session";
import { parseParent, type Route } from "../shell/route";

/**
 * What a private reply answers. Anyone can set the attribute, so where the server has listed the
 * conversation, its word counts: it checks that everyone here takes part there.
 */
export function parentOf({ inbox }: Session, conversation: Conversation): Route | undefined {
  const { id, document, version, saveState } = conversation;
  const entry = inbox.view.value?.entries.find((listed) => listed.id === id);
  // A reply names its parent in its second version, and may have been listed before that.
  const isEarly = entry?.version === 1 && (version > 1 || saveState !== "saved");
  return parseParent(entry && !isEarly ? entry.parent : document?.attributes.get("parent"));
}
