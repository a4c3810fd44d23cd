// An invitation or a role change has a writer to itself. The host refuses one for a misspelt address,
// or that crosses a removal, and with it all that its writer sent later, which must not be anyone's
// typing. A removal has none: what is typed after it must not overtake it.
import { type Op, prerequisiteMark, type Role, ROLE_CHANGE_MARK } from "../document/ops";
import { effectOf } from "./turns";
import type { Submission } from "./submission";
import type { Head, Writer } from "./writer";

/** It is refused if one of `deletions` is, or the newcomer would read what was to be gone. */
export function invitation(
  writer: Writer,
  address: string,
  role: Role,
  base: Head,
  deletions: readonly Submission[],
): Submission[] {
  const marks = deletions.map((it) => prerequisiteMark(it.writer, it.number));
  return alone(writer, address, [...marks, { kind: "setParticipant", address, role }], base);
}

export function roleChange(writer: Writer, address: string, role: Role, base: Head): Submission[] {
  return alone(
    writer,
    address,
    [ROLE_CHANGE_MARK, { kind: "setParticipant", address, role }],
    base,
  );
}

function alone(writer: Writer, address: string, ops: readonly Op[], base: Head): Submission[] {
  const locals = ops.map((op) => ({ op }));
  return writer.write(locals, base).map((delta) => ({ ...delta, roleOf: address }));
}

/** By address: the role of an invitation or a role change that no other unsaved change of that person follows. */
export function waitingRolesIn(unsaved: readonly Submission[]): Map<string, Role> {
  const waiting = new Map<string, Role>();
  for (const change of inTurn(unsaved)) {
    for (const [address, role] of effectOf(change).roles) {
      if (role && change.roleOf) waiting.set(address, role);
      else waiting.delete(address);
    }
  }
  return waiting;
}

/** By address: the role that the last of these changes gives, or undefined if it is a removal. */
export function lastRolesIn(unsaved: readonly Submission[]): Map<string, Role | undefined> {
  return new Map(inTurn(unsaved).flatMap((change) => [...effectOf(change).roles]));
}

function inTurn(unsaved: readonly Submission[]): Submission[] {
  const changes = unsaved.filter(({ turn }) => turn !== undefined);
  return changes.sort((a, b) => (a.turn ?? 0) - (b.turn ?? 0));
}
