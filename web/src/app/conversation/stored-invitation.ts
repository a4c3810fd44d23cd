// A page that is going cannot count on a write. So an invitation is stored before it is checked.
import type { Conversation, Role } from "../../client";
import { randomId } from "../../client/document/ops";
import type { Session } from "../account/session";

/** If its tab goes before either call, the next tab carries it out. */
export interface StoredInvitation {
  /** Why it would be refused. */
  readonly reason?: string;
  carryOut(): void;
  drop(): void;
}

/** As deltas or, given a `reason`, as a refusal. */
export function storeInvitation(
  { client, store }: Session,
  conversation: Conversation,
  { addresses, role }: { addresses: readonly string[]; role: Role },
  reason?: string,
): StoredInvitation {
  if (reason) {
    const undone = addresses.map((address) => ({ kind: "setParticipant", address, role }) as const);
    const refusal = { conversation: conversation.id, writer: randomId(), reason, text: "", undone };
    return { reason, drop: store.refuseIfGone(refusal), carryOut: () => store.refused(refusal) };
  }
  const deltas = conversation.prepareInvitation(addresses, role);
  for (const delta of deltas) store.add(delta);
  return {
    carryOut: () => client.resend(deltas),
    drop: () => deltas.forEach(({ writer }) => store.takeBack(writer)),
  };
}
