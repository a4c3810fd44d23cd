import { type Conversation, HttpError } from "../../client";
import type { Session } from "../account/session";
import { isUnanswered } from "../ui/explanations";
import { parseParent, type Route } from "../shell/route";
import { mayTakePart } from "./groups";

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

/**
 * Says why these people cannot join, unless all are in the conversation that a private reply answers. The
 * attribute counts here even where the server lists no parent, as it does while someone's invitation
 * to the parent is on its way.
 */
export async function findOutsider(
  session: Session,
  reply: Conversation,
  addresses: readonly string[],
): Promise<string | undefined> {
  const parent = namedParent(reply);
  if (!parent) return undefined;
  try {
    const { participants } = await session.api.participants(parent);
    const listed = participants.map(({ address }) => address);
    const outsider = addresses.find((address) => !mayTakePart(listed, address));
    return outsider && `${outsider} is not in the conversation that this replies to.`;
  } catch (error) {
    if (error instanceof HttpError && error.status === 404)
      return "You are not in the conversation that this replies to, so you cannot add anyone.";
    if (isUnanswered(error) && knowsNoOutsider(session, reply, addresses)) return undefined;
    throw error;
  }
}

/** Without the server, the inbox can vouch for those whom it lists, which may not be everyone. */
export function knowsNoOutsider(
  session: Session,
  reply: Conversation,
  addresses: readonly string[],
): boolean {
  const parent = namedParent(reply);
  if (!parent) return true;
  const listed = session.inbox.participantsOf(parent);
  if (!listed) return false;
  return addresses.every((address) => listed.includes(address));
}

function namedParent({ document }: Conversation): string | undefined {
  return parseParent(document?.attributes.get("parent"))?.conversation;
}
