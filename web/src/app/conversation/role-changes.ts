import { type Conversation, hostOf, type Role } from "../../client";
import { toast } from "../ui/toasts";

const HOST_PATIENCE_MS = 30_000;

/**
 * The operation that sets a role also adds, so made on an old list it would bring back someone who has
 * been removed. It therefore waits until the list is known to be the host's.
 */
export async function changeRole(
  conversation: Conversation,
  address: string,
  role: Role,
): Promise<void> {
  if (!conversation.canEdit) return;
  const unchanged = `The role of ${address} was not changed`;
  if (!(await hearFromHost(conversation)))
    toast(`${unchanged}: ${hostOf(conversation.id)} did not answer.`);
  else if (!conversation.document?.participants.has(address))
    toast(`${unchanged}: they have been removed.`);
  else conversation.edit((edits) => edits.setParticipant(address, role));
}

/** Once an edit that changes nothing is saved, all that the host ordered before it is here too. */
function hearFromHost(conversation: Conversation): Promise<boolean> {
  const { document } = conversation;
  const op = conversation.edit((edits) => {
    edits.setAttribute("unused", "");
    return edits.ops.at(-1)?.op;
  });
  return new Promise((resolve) => {
    const finish = (heard: boolean) => {
      clearTimeout(timer);
      unsubscribe();
      resolve(heard);
    };
    const timer = setTimeout(finish, HOST_PATIENCE_MS, false);
    const unsubscribe = conversation.changes.subscribe(() => {
      if (conversation.document !== document || !conversation.canEdit) finish(false);
      else if (op && !document?.awaits(op)) finish(true);
    });
  });
}
