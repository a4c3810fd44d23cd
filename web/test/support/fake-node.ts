import { create, fromBinary, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import { EventEmitter } from "node:events";
import { isConversation, type Socket } from "../../src/client";
import * as wire from "../../src/client/generated/lattice/client_pb";
import { type Delta, DeltaSchema } from "../../src/client/generated/lattice/document_pb";

export type ServerKind = NonNullable<MessageInitShape<typeof wire.ServerMessageSchema>["kind"]>;

export function frameOf(kind: ServerKind): Uint8Array {
  return toBinary(wire.ServerFrameSchema, create(wire.ServerFrameSchema, { messages: [{ kind }] }));
}

export function askingToGather(frame: string | Buffer, gatherMs: number): string | Buffer {
  if (gatherMs === 0 || typeof frame === "string") return frame;
  const fields = fromBinary(wire.ServerFrameSchema, frame);
  for (const { kind } of fields.messages)
    if (kind.case === "held" || kind.case === "saved") kind.value.gatherMs = gatherMs;
  return Buffer.from(toBinary(wire.ServerFrameSchema, fields));
}

export function withoutInboxNews(frame: string | Buffer): string | Buffer {
  if (typeof frame === "string") return frame;
  const fields = fromBinary(wire.ServerFrameSchema, frame);
  fields.messages = fields.messages.filter(({ kind }) => kind.case !== "inboxNews");
  return Buffer.from(toBinary(wire.ServerFrameSchema, fields));
}

/** The far end of one socket, which does only what a test tells it to. */
export class FakeNode implements Socket {
  binaryType = "";
  closed = false;
  readonly received: wire.ClientMessage["kind"][] = [];
  /** The size of each frame. */
  readonly frames: number[] = [];
  private read = 0;
  private readonly events = new EventEmitter();

  constructor(readonly url: string) {}

  get submissions(): Uint8Array[] {
    return this.received.flatMap((kind) => (kind.case === "submit" ? [kind.value.delta] : []));
  }

  get deltas(): Delta[] {
    return this.submissions.map((bytes) => fromBinary(DeltaSchema, bytes));
  }

  get opens(): wire.Open[] {
    return this.received
      .flatMap((kind) => (kind.case === "open" ? [kind.value] : []))
      .filter(({ conversation }) => isConversation(conversation));
  }

  accept(nodes: string[]): void {
    this.open();
    this.welcome(nodes);
  }

  open(): void {
    this.events.emit("open");
  }

  welcome(nodes: string[]): void {
    this.tell({ case: "welcome", value: { silenceMs: 3000, nodes } });
  }

  /** Turns down the Opens so far that name no conversation, as a node does when it reads them. */
  answerFences(): void {
    const unread = this.received.slice(this.read);
    this.read = this.received.length;
    for (const kind of unread)
      if (kind.case === "open" && !isConversation(kind.value.conversation))
        this.tell({ case: "closed", value: { conversation: kind.value.conversation } });
  }

  heartbeat(nextMs: number, moveTo = "", standbyAt = ""): void {
    const fields = create(wire.ServerFrameSchema, { nextMs, moveTo, standbyAt });
    const frame = toBinary(wire.ServerFrameSchema, fields);
    this.events.emit("message", { data: frame.slice().buffer });
  }

  tell(kind: ServerKind): void {
    this.events.emit("message", { data: frameOf(kind).slice().buffer });
  }

  addEventListener(type: string, listener: (event: { data: unknown }) => void): void {
    this.events.on(type, listener);
  }

  send(data: Uint8Array): void {
    this.frames.push(data.length);
    this.received.push(
      ...fromBinary(wire.ClientFrameSchema, data).messages.map(({ kind }) => kind),
    );
  }

  close(): void {
    this.closed = true;
    this.events.emit("close");
  }
}
