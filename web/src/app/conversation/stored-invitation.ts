// A page that is going cannot count on a write. So an invitation is stored before it is checked.
import type { Conversation, Role } from "../../client";
import { ROLE_CHANGE_MARK } from "../../client/document/ops";
import { Writer } from "../../client/session/writer";
import type { Session } from "../account/session";

/** If its tab goes before either call, the next tab carries it out. */
export interface StoredInvitation {
  /** Why it would be refused. */
  readonly reason?: string;
  carryOut(): void;
  drop(): void;
}

/** As deltas with a writer of their own or, given a `reason`, as a refusal. */
export function storeInvitation(
  { address: author, client, store }: Session,
  { id, head, document }: Conversation,
  { addresses, role }: { addresses: readonly string[]; role: Role },
  reason?: string,
): StoredInvitation {
  const writer = new Writer(id, author);
  const ops = addresses.map((address) => ({ kind: "setParticipant", address, role }) as const);
  if (reason) {
    const refusal = { conversation: id, writer: writer.id, reason, text: "", undone: ops };
    return { reason, drop: store.refuseIfGone(refusal), carryOut: () => store.refused(refusal) };
  }
  const turn = store.shared.nextTurn();
  const locals = ops.flatMap((op) =>
    document?.lists(op.address) ? [{ op: ROLE_CHANGE_MARK }, { op }] : [{ op }],
  );
  const deltas = writer.write(locals, head).map((delta) => ({ ...delta, turn }));
  for (const delta of deltas) store.add(delta);
  return {
    carryOut: () => client.resend(deltas),
    drop: () => store.takeBack(writer.id),
  };
}
