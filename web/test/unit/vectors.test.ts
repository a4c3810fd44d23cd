// Holds this client to the Java implementation's answers. ../vectors/README.md gives the shapes.
import { fromBinary, toBinary } from "@bufbuild/protobuf";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { expect, test } from "vitest";
import { attributesOf, type Change, Edits, LocalDocument, type Op } from "../../src/client";
import { decodeOp, encodeOp } from "../../src/client/document/codec";
import type { LocalOp } from "../../src/client/document/local-document";
import { Message } from "../../src/client/document/message";
import {
  DeltaSchema,
  EntrySchema,
  OpSchema,
  UnseenSchema,
} from "../../src/client/generated/lattice/document_pb";
import { firstHead, Writer } from "../../src/client/session/writer";

interface History {
  conversation: string;
  firstHash: string;
  versions: { timeMs: number; entry: string; content: string }[];
}

interface VisibleEdit {
  position: number;
  delete?: number;
  insert?: string;
  format?: number;
  attributes: Record<string, string>;
}

type Step = { ops?: string[]; texts: string[]; contentHash: string } & (
  | { do: "edit"; message: number; edits: VisibleEdit[]; delta: string }
  | { do: "op"; op: Op; delta: string }
  | ({ do: "remote" | "confirm"; hash: string } & Omit<Change, "ops">)
  | { do: "leap"; version: number; hash: string; number: number; content: string; unseen: string[] }
);

interface Session {
  name: string;
  conversation: string;
  author: string;
  writer: number;
  version: number;
  hash: string;
  content: string;
  steps: Step[];
  endContent: string;
}

const read = (name: string): unknown =>
  JSON.parse(readFileSync(new URL(`../../../vectors/${name}`, import.meta.url), "utf8"));
const bytes = (text: string) => new Uint8Array(Buffer.from(text, "hex"));
const hex = (data: Uint8Array | undefined) => Buffer.from(data ?? []).toString("hex");
const sha256 = (data: Uint8Array) => createHash("sha256").update(data).digest("hex");

test("a history gives the same document at every version", () => {
  const history = read("history.json") as History;
  expect(hex(firstHead(history.conversation).hash)).toBe(history.firstHash);
  const document = new LocalDocument();
  for (const { entry, timeMs, content } of history.versions) {
    const { delta, rebased } = fromBinary(EntrySchema, bytes(entry));
    const { author, ops } = fromBinary(DeltaSchema, delta);
    document.applyRemote({
      author,
      writer: 1,
      number: 1,
      timeMs,
      ops: (rebased.length > 0 ? rebased : ops).map(decodeOp),
    });
    expect(hex(document.content())).toBe(content);
    expect(hex(LocalDocument.load(bytes(content)).content())).toBe(content);
  }
});

test.each(read("sessions.json") as Session[])("session: $name", (session) => {
  const document = LocalDocument.load(bytes(session.content));
  const writer = new Writer(session.conversation, session.author, session.writer);
  const unsaved: LocalOp[][] = [];
  let head = { version: session.version, hash: bytes(session.hash) };

  for (const step of session.steps) {
    const { ops: encoded = [] } = step;
    const ops = encoded.map((op) => decodeOp(fromBinary(OpSchema, bytes(op))));
    expect(ops.map((op) => hex(toBinary(OpSchema, encodeOp(op))))).toEqual(encoded);
    if (step.do === "edit" || step.do === "op") {
      const twin = LocalDocument.load(document.content());
      const edits = new Edits(document, session.author);
      if (step.do === "edit") edit(edits, step.message, step.edits);
      else apply(edits, step.op, session.author);
      unsaved.push(edits.ops);
      // This client groups steps into ops in its own way, so it is their effect that must agree.
      twin.applyRemote({ ...session, number: 0, timeMs: 0, ops: edits.ops.map(({ op }) => op) });
      expect(sha256(twin.content())).toBe(step.contentHash);
      expect(
        writer
          .write(
            ops.map((op) => ({ op })),
            head,
          )
          .map((it) => hex(it.bytes)),
      ).toEqual([step.delta]);
    } else if (step.do === "leap") {
      const confirmed = unsaved.splice(0, unsaved.length - (writer.lastNumber - step.number));
      const unseen = step.unseen.map((it) => fromBinary(UnseenSchema, bytes(it)));
      document.leap(bytes(step.content), unseen, confirmed.flat());
      head = { version: step.version, hash: bytes(step.hash) };
    } else {
      if (step.do === "remote") document.applyRemote({ ...step, ops });
      else document.confirm(unsaved.shift() ?? [], step.timeMs);
      head = { version: head.version + 1, hash: bytes(step.hash) };
    }
    expect(document.messages.map((message) => message.text)).toEqual(step.texts);
    expect(sha256(document.content())).toBe(step.contentHash);
  }
  expect(hex(document.content())).toBe(session.endContent);
});

function messageOf({ document }: Edits, id: number): Message {
  const message = document.message(id);
  if (!message) throw new Error(`The vector names no message: ${id}`);
  return message;
}

function edit(edits: Edits, id: number, visible: VisibleEdit[]): void {
  const message = messageOf(edits, id);
  for (const { position, insert, format, attributes, delete: deleted } of visible.toReversed()) {
    const items = message.items.slice(position, position + (format ?? deleted ?? 0));
    if (format) edits.format(message, items, attributesOf(attributes));
    if (insert)
      edits.insert(message, message.items.before(position), [
        { text: insert, attributes: attributesOf(attributes) },
      ]);
    if (deleted) edits.delete(message, items);
  }
}

function apply(edits: Edits, op: Op, author: string): void {
  if (op.kind === "addMessage") edits.addMessage(new Message({ ...op, author, timeMs: 0 }));
  if (op.kind === "deleteMessage") edits.deleteMessage(messageOf(edits, op.id));
  if (op.kind === "setParticipant") edits.setParticipant(op.address, op.role);
  if (op.kind === "removeParticipant") edits.removeParticipant(op.address);
  if (op.kind === "setAttribute") edits.setAttribute(op.key, op.value);
}
