import { fromBinary } from "@bufbuild/protobuf";
import { decodeOp } from "../document/codec";
import type { LocalOp } from "../document/local-document";
import { type Role, ROLE_CHANGE_MARK } from "../document/ops";
import { DeltaSchema } from "../generated/lattice/document_pb";
import type { Outbox } from "./outbox";
import { type Head, type Submission, Writer } from "./writer";

/**
 * One conversation's role changes that have a writer to themselves. The host refuses one that crosses
 * a removal, and with it all that its writer sent later, which must not be anyone's typing.
 */
export class RoleChanges {
  constructor(
    private readonly conversation: string,
    private readonly author: string,
    private readonly outbox: Outbox,
  ) {}

  /** By address: the role that has no answer yet. */
  get waiting(): Map<string, Role> {
    return new Map(
      this.newest().flatMap(({ bytes }) =>
        fromBinary(DeltaSchema, bytes)
          .ops.map(decodeOp)
          .flatMap((op) => (op.kind === "setParticipant" ? [[op.address, op.role] as const] : [])),
      ),
    );
  }

  /** Changes for one address share a writer while any waits, so that the last one stands. */
  send(address: string, role: Role, head: Head): void {
    const earlier = this.newest().findLast(({ roleOf }) => roleOf === address);
    const writer = new Writer(this.conversation, this.author, earlier?.writer);
    let base = head;
    if (earlier) {
      // It may come from a tab that was further on, and a writer's base must not go back.
      const { baseVersion, baseHash } = fromBinary(DeltaSchema, earlier.bytes);
      base = { version: Number(baseVersion), hash: baseHash };
      writer.follow(earlier, undefined);
    }
    const ops = [
      { op: ROLE_CHANGE_MARK },
      { op: { kind: "setParticipant", address, role } },
    ] as const;
    for (const delta of writer.write(ops, base)) this.outbox.submit({ ...delta, roleOf: address });
  }

  /** The host may take a waiting change after these later ops, so it must end with their role. */
  repeat(locals: readonly LocalOp[], head: Head): void {
    const sets = locals.flatMap(({ op }) => (op.kind === "setParticipant" ? [op] : []));
    if (sets.length === 0) return;
    const { waiting } = this;
    for (const { address, role } of sets) if (waiting.has(address)) this.send(address, role, head);
  }

  private newest(): Submission[] {
    return this.outbox
      .of(this.conversation)
      .flatMap(({ submissions }) => submissions.slice(-1))
      .filter(({ roleOf }) => roleOf !== undefined);
  }
}
