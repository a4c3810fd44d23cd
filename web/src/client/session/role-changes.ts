// A role change has a writer to itself. The host refuses one that crosses a removal, and with it all
// that its writer sent later, which must not be anyone's typing.
import { type Role, ROLE_CHANGE_MARK } from "../document/ops";
import { peopleIn } from "./turns";
import type { Head, Submission, Writer } from "./writer";

export function roleChange(writer: Writer, address: string, role: Role, base: Head): Submission[] {
  const ops = [
    { op: ROLE_CHANGE_MARK },
    { op: { kind: "setParticipant", address, role } },
  ] as const;
  return writer.write(ops, base).map((delta) => ({ ...delta, roleOf: address }));
}

/** By address: the role of a role change that no other unsaved change of that person follows. */
export function waitingRolesIn(unsaved: readonly Submission[]): Map<string, Role> {
  const waiting = new Map<string, Role>();
  const changes = unsaved.filter(({ turn }) => turn !== undefined);
  for (const change of changes.sort((a, b) => (a.turn ?? 0) - (b.turn ?? 0))) {
    for (const [address, role] of peopleIn(change).roles) {
      if (role && change.roleOf) waiting.set(address, role);
      else waiting.delete(address);
    }
  }
  return waiting;
}
