// A change of access follows all that its author sent before, and precedes all that comes after. A host
// keeps only the order of one writer's deltas. So such a change has a turn, as have the deltas of other
// writers on either side of it, and none is sent until those with earlier turns are held or answered.
import { fromBinary } from "@bufbuild/protobuf";
import { decodeOp } from "../document/codec";
import { isControlKey } from "../document/controls";
import { isMark, type Op, type Role } from "../document/ops";
import { DeltaSchema } from "../generated/lattice/document_pb";
import type { Submission } from "./submission";

interface Effect {
  /** By address: the role that it ends with, or undefined for a removal. */
  readonly roles: ReadonlyMap<string, Role | undefined>;
  readonly isChange: boolean;
  /** Whether all that it does is set the roles of others than its author. */
  readonly onlySetsRoles: boolean;
  readonly departs: boolean;
  /** Whether it may take away something that a newcomer should not see. */
  readonly hides: boolean;
}

const decoded = new WeakMap<Uint8Array, Effect>();

/** Whether it changes a participant or a control, such as a ban or a lock. */
export function changesAccess({ op }: { readonly op: Op }): boolean {
  return op.kind === "setAttribute"
    ? isControlKey(op.key)
    : op.kind === "setParticipant" || op.kind === "removeParticipant";
}

function hides(op: Op): boolean {
  if (op.kind === "edit") return op.steps.some(({ kind }) => kind !== "insert");
  return op.kind === "deleteMessage" || (op.kind === "setAttribute" && !isMark(op));
}

export function effectOf({ bytes }: Submission): Effect {
  const known = decoded.get(bytes);
  if (known) return known;
  const { author, ops } = contentsOf(bytes);
  const roles = new Map<string, Role | undefined>();
  for (const op of ops) {
    if (op.kind === "setParticipant") roles.set(op.address, op.role);
    if (op.kind === "removeParticipant") roles.set(op.address, undefined);
  }
  const effect = {
    roles,
    isChange: ops.some((op) => changesAccess({ op })),
    onlySetsRoles:
      !roles.has(author) && ops.every((op) => op.kind === "setParticipant" || isMark(op)),
    departs: roles.has(author) && !roles.get(author),
    hides: ops.some(hides),
  };
  decoded.set(bytes, effect);
  return effect;
}

function contentsOf(bytes: Uint8Array): { author: string; ops: Op[] } {
  try {
    const { author, ops } = fromBinary(DeltaSchema, bytes);
    return { author, ops: ops.map(decodeOp) };
  } catch {
    // The server says what is wrong with it.
    return { author: "", ops: [] };
  }
}

/** Earlier releases stored no turns, and sent role changes first. */
export function withTurn(stored: Submission): Submission {
  if (stored.turn !== undefined || !effectOf(stored).isChange) return stored;
  return { ...stored, turn: stored.roleOf ? 0 : 1 };
}

export function mustFollow(
  later: Submission,
  earlier: Submission,
  isHeld: (submission: Submission) => boolean,
): boolean {
  if (earlier.writer === later.writer || (earlier.turn ?? Infinity) >= (later.turn ?? 0))
    return false;
  const [one, other] = [effectOf(later), effectOf(earlier)];
  // A server sends a departure behind all that it holds, so no later change may be held yet.
  if (isHeld(earlier)) return one.isChange && other.departs;
  // Roles of different people end the same in any order, and thousands may be invited at once.
  if (one.onlySetsRoles && other.onlySetsRoles)
    return [...one.roles.keys()].some((it) => other.roles.has(it));
  return one.isChange || other.isChange;
}
