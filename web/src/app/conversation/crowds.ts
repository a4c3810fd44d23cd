import type { Conversation } from "../../client";
import { toast } from "../ui/toasts";

/** As many as an entry of the inbox lists. */
export const MOST_FOLLOWED_PEOPLE = 50;

/** If each of a crowd asked the server whenever one of them came or went, they would swamp it. */
export function isCrowded({ document }: Conversation): boolean {
  return (
    document?.omitted !== undefined || (document?.participants.size ?? 0) > MOST_FOLLOWED_PEOPLE
  );
}

/** By then the person may have gone on to something else. */
const LOADING_MS = 10_000;

/** For an action that needs all the participants, which a crowd's snapshot leaves out. */
export function withEveryone(conversation: Conversation | undefined, action: () => void): void {
  if (!conversation?.document?.omitted) {
    action();
    return;
  }
  const timer = setTimeout(() => {
    unsubscribe();
    toast("The list of people has yet to come from your server. Try again in a moment.");
  }, LOADING_MS);
  const unsubscribe = conversation.changes.subscribe(() => {
    if (conversation.document?.omitted) return;
    clearTimeout(timer);
    unsubscribe();
    action();
  });
  conversation.loadParticipants();
}
