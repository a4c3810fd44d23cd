// Between the model's plain types and the generated protobuf messages.
import { create, type MessageInitShape } from "@bufbuild/protobuf";
import type * as client from "../generated/lattice/client_pb";
import * as wire from "../generated/lattice/document_pb";
import { type Attributes, NO_ATTRIBUTES } from "./attributes";
import { type Change, type Op, type Role, ROLES, type Step } from "./ops";

const WIRE_ROLES = {
  reader: wire.Role.READER,
  contributor: wire.Role.CONTRIBUTOR,
  editor: wire.Role.EDITOR,
  owner: wire.Role.OWNER,
};

export function encodeRole(role: Role): wire.Role {
  return WIRE_ROLES[role];
}

export function decodeRole(role: wire.Role): Role {
  return ROLES.find((it) => WIRE_ROLES[it] === role) ?? "reader";
}

export function encodeAttributes(attributes: Attributes): { key: string; value: string }[] {
  return [...attributes]
    .map(([key, value]) => ({ key, value }))
    .sort((a, b) => (a.key < b.key ? -1 : 1));
}

export function decodeAttributes(attributes: readonly wire.Attribute[]): Attributes {
  if (attributes.length === 0) return NO_ATTRIBUTES;
  return new Map(attributes.map(({ key, value }) => [key, value]));
}

function encodeStep(step: Step): MessageInitShape<typeof wire.StepSchema> {
  const { keep } = step;
  if (step.kind === "delete") return { keep, action: { case: "delete", value: step.count } };
  const attributes = encodeAttributes(step.attributes);
  return step.kind === "insert"
    ? { keep, action: { case: "insert", value: { text: step.text, attributes } } }
    : { keep, action: { case: "format", value: { count: step.count, attributes } } };
}

function decodeStep({ keep, action }: wire.Step): Step {
  switch (action.case) {
    case "insert": {
      const { text, attributes } = action.value;
      return { keep, kind: "insert", text, attributes: decodeAttributes(attributes) };
    }
    case "delete":
      return { keep, kind: "delete", count: action.value };
    case "format": {
      const { count, attributes } = action.value;
      return { keep, kind: "format", count, attributes: decodeAttributes(attributes) };
    }
    case undefined:
      throw new Error("A step has no action that this client knows.");
  }
}

function encodeKind(op: Op): NonNullable<MessageInitShape<typeof wire.OpSchema>["kind"]> {
  switch (op.kind) {
    case "edit":
      return {
        case: op.kind,
        value: { message: BigInt(op.message), steps: op.steps.map(encodeStep) },
      };
    case "addMessage":
      return { case: op.kind, value: { id: BigInt(op.id), parent: BigInt(op.parent) } };
    case "deleteMessage":
      return { case: op.kind, value: BigInt(op.id) };
    case "setParticipant":
      return { case: op.kind, value: { address: op.address, role: encodeRole(op.role) } };
    case "removeParticipant":
      return { case: op.kind, value: op.address };
    case "setStanding":
      throw new Error("Only a server sets a standing.");
    case "setAttribute":
      return { case: op.kind, value: { key: op.key, value: op.value } };
  }
}

export function encodeOp(op: Op): wire.Op {
  return create(wire.OpSchema, { kind: encodeKind(op) });
}

export function decodeOp({ kind }: wire.Op): Op {
  switch (kind.case) {
    case "edit": {
      const { message, steps } = kind.value;
      return { kind: kind.case, message: Number(message), steps: steps.map(decodeStep) };
    }
    case "addMessage":
      return { kind: kind.case, id: Number(kind.value.id), parent: Number(kind.value.parent) };
    case "deleteMessage":
      return { kind: kind.case, id: Number(kind.value) };
    case "setParticipant":
      return { kind: kind.case, address: kind.value.address, role: decodeRole(kind.value.role) };
    case "removeParticipant":
      return { kind: kind.case, address: kind.value };
    case "setStanding":
      return { kind: kind.case, address: kind.value.address };
    case "setAttribute":
      return { kind: kind.case, key: kind.value.key, value: kind.value.value };
    case undefined:
      throw new Error("An operation is of no kind that this client knows.");
  }
}

export function decodeChange(change: client.Change): Change {
  return {
    author: change.author,
    writer: Number(change.writer),
    number: Number(change.number),
    timeMs: Number(change.timeMs),
    ops: change.ops.map(decodeOp),
  };
}
