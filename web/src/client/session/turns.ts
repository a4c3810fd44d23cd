// A host keeps the order of one writer's deltas, but not that of two writers. So a delta that changes
// participants has a turn, and is not sent while another writer's, with an earlier turn, has no answer.
// Text has a turn only where its order against such a change matters.
import { fromBinary } from "@bufbuild/protobuf";
import { decodeOp } from "../document/codec";
import { bannedBy } from "../document/controls";
import type { Op, Role } from "../document/ops";
import { DeltaSchema } from "../generated/lattice/document_pb";
import type { Submission } from "./submission";

interface People {
  /** By address: the role that it ends with, or undefined for a removal. */
  readonly roles: ReadonlyMap<string, Role | undefined>;
  /** Whether its author is one of them, and so may gain or lose the right to change the others. */
  readonly hasAuthor: boolean;
}

const decoded = new WeakMap<Uint8Array, People>();

export function changesPeople({ op }: { readonly op: Op }): boolean {
  return op.kind === "setAttribute"
    ? bannedBy(op.key) !== undefined
    : op.kind === "setParticipant" || op.kind === "removeParticipant";
}

export function peopleIn({ bytes }: Submission): People {
  const known = decoded.get(bytes);
  if (known) return known;
  const { author, ops } = fromBinary(DeltaSchema, bytes);
  const roles = new Map<string, Role | undefined>();
  for (const op of ops.map(decodeOp)) {
    if (op.kind === "setParticipant") roles.set(op.address, op.role);
    if (op.kind === "removeParticipant") roles.set(op.address, undefined);
  }
  const people = { roles, hasAuthor: roles.has(author) };
  decoded.set(bytes, people);
  return people;
}

/** Earlier releases stored no turns, and sent role changes first. */
export function withTurn(stored: Submission): Submission {
  if (stored.turn !== undefined) return stored;
  try {
    return peopleIn(stored).roles.size > 0 ? { ...stored, turn: stored.roleOf ? 0 : 1 } : stored;
  } catch {
    // The server says what is wrong with it.
    return stored;
  }
}

/** Whether it may be waiting only for another delta to be held. */
export function mayFollowHeld(submission: Submission): boolean {
  const { roles, hasAuthor } = peopleIn(submission);
  return roles.size === 0 || hasAuthor;
}

/**
 * Changes of two different people end the same in either order, so neither waits. Between text and
 * a change, the server keeps the order once it holds the earlier.
 */
export function mustFollow(
  later: Submission,
  earlier: Submission,
  isHeld: (submission: Submission) => boolean,
): boolean {
  if (earlier.writer === later.writer || (earlier.turn ?? Infinity) >= (later.turn ?? 0))
    return false;
  const [one, other] = [peopleIn(later), peopleIn(earlier)];
  if ((one.roles.size === 0 || other.roles.size === 0) && isHeld(earlier)) return false;
  return (
    one.hasAuthor || other.hasAuthor || [...one.roles.keys()].some((it) => other.roles.has(it))
  );
}
