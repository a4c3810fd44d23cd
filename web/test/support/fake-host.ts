import { fromBinary } from "@bufbuild/protobuf";
import {
  attributesOf,
  type Change,
  Edits,
  isConversation,
  type Item,
  LocalDocument,
} from "../../src/client";
import { decodeOp, encodeOp } from "../../src/client/document/codec";
import { isRoleChangeMark, type Op, type Step } from "../../src/client/document/ops";
import { UnsavedDeltas } from "../../src/client/document/unsaved-deltas";
import type * as wire from "../../src/client/generated/lattice/client_pb";
import { DeltaSchema } from "../../src/client/generated/lattice/document_pb";
import type { ChangesPage } from "../../src/client/http-api";
import { FakeNode, type ServerKind } from "./fake-node";

export const ID = "host.example/talk";

const hashAt = (version: number) => Uint8Array.of(1, version >> 8, version & 255);

const DELETED = attributesOf({ deleted: "1" });

const mapSteps = (op: Op, map: (step: Step) => Step): Op =>
  op.kind === "edit" ? { ...op, steps: op.steps.map(map) } : op;
const asFormat = (step: Step): Step =>
  step.kind === "delete" ? { ...step, kind: "format", attributes: DELETED } : step;
const asDelete = (step: Step): Step =>
  step.kind === "format" && step.attributes === DELETED
    ? { kind: "delete", keep: step.keep, count: step.count }
    : step;

/** One conversation of one message, and the sockets to it. Nothing moves until a test says so. */
export class FakeHost {
  readonly document = new LocalDocument();
  /** Version 1 is the start, and these follow it. */
  readonly changes: Change[] = [];
  readonly links: Link[] = [];
  /** The content at each version. */
  readonly contents = new Map<number, Uint8Array>();
  /** The writers whose next deltas are refused. */
  readonly refused = new Set<number>();
  gatherMs = 0;
  /** Deletes are formats here, so that a rebased op names deleted items too, as a host's does. */
  private readonly undeleted: LocalDocument;
  private readonly deltas = new Map<string, string>();
  private readonly origins = new Map<Item, { version: number; writer: number }>();

  constructor(text: string, editors: readonly string[]) {
    const edits = new Edits(this.document, "first@host.example");
    for (const address of editors) edits.setParticipant(address, "editor");
    edits.post(text);
    this.document.confirm(edits.ops, 0);
    this.contents.set(1, this.document.content());
    this.undeleted = LocalDocument.load(this.document.content());
  }

  get version(): number {
    return 1 + this.changes.length;
  }

  get text(): string {
    return this.document.messages.map(({ text }) => text).join("\n");
  }

  dial(url: string): Link {
    const link = new Link(url, this);
    this.links.push(link);
    return link;
  }

  /** As the HTTP API gives them, in short pages. */
  page(after: number): ChangesPage {
    return { changes: this.changes.slice(after - 1, after + 2), more: after + 3 < this.version };
  }

  lastNumber(writer: number): number {
    return this.changes.findLast((change) => change.writer === writer)?.number ?? 0;
  }

  /** Saves a delta, unless its number is taken, or it changes the role of someone who has been removed. */
  order(bytes: Uint8Array): { writer: bigint; number: bigint; isRefused?: boolean } {
    const delta = fromBinary(DeltaSchema, bytes);
    const by = { author: delta.author, writer: Number(delta.writer) };
    const number = Number(delta.number);
    const ops = delta.ops.map(decodeOp);
    const addsAgain = ops.some(
      (op, i) => "role" in op && isRoleChangeMark(ops[i - 1]) && !this.document.lists(op.address),
    );
    if (number > this.lastNumber(by.writer) && (addsAgain || this.refused.has(by.writer))) {
      this.refused.add(by.writer);
      const first = BigInt(this.lastNumber(by.writer) + 1);
      return { writer: delta.writer, number: first, isRefused: true };
    }
    if (number > this.lastNumber(by.writer) + 1) throw new Error("A delta came out of turn.");
    if (number > 1 !== delta.previous.length > 0) throw new Error("A delta has a wrong link.");
    const key = `${by.writer}:${number}`;
    if (number <= this.lastNumber(by.writer))
      return { ...delta, isRefused: this.deltas.get(key) !== bytes.join() };
    this.deltas.set(key, bytes.join());
    const after = Number(delta.baseVersion);
    const history = { after, changes: this.changes.slice(after - 1) };
    const rebase = (document: LocalDocument, ops: readonly Op[]) =>
      new UnsavedDeltas(document, history, by).apply({ baseVersion: after, ops });
    const rebased = rebase(this.document, ops);
    for (const item of rebased.flatMap(({ marked = [] }) => marked))
      if (item.unsaved) this.origins.set(item, { version: this.version + 1, writer: by.writer });
    this.document.confirm(rebased, 0);
    const whole = rebase(
      this.undeleted,
      ops.map((op) => mapSteps(op, asFormat)),
    );
    this.undeleted.confirm(whole, 0);
    this.changes.push({
      ...by,
      number,
      timeMs: 0,
      ops: whole.map(({ op }) => mapSteps(op, asDelete)),
    });
    this.contents.set(this.version, this.document.content());
    return delta;
  }

  /** What other writers have inserted since a version, as a leap gives it. */
  unseen(writer: number, after: number): { message: bigint; counts: number[] }[] {
    return this.document.messages.map(({ id, items }) => {
      const counts = [0];
      for (const item of items.all()) {
        const origin = this.origins.get(item);
        const isNew = origin !== undefined && origin.version > after && origin.writer !== writer;
        if (isNew === (counts.length % 2 === 1)) counts.push(0);
        counts.push((counts.pop() ?? 0) + 1);
      }
      return { message: BigInt(id), counts };
    });
  }
}

/** A socket, with what is on its way in each direction. As on a node, a replaced Open gets no answer. */
export class Link extends FakeNode {
  private isOpen = false;
  private taken = 0;
  private readonly down: ServerKind[] = [];
  private waiting: wire.Open | undefined;
  private shown: number | undefined;

  constructor(
    url: string,
    private readonly host: FakeHost,
  ) {
    super(url);
  }

  /** The host reads one message. Returns whether there was any. */
  upload(): boolean {
    if (this.closed) return false;
    if (!this.isOpen) {
      this.isOpen = true;
      this.open();
      return true;
    }
    const kind = this.received[this.taken];
    if (!kind) return false;
    this.taken++;
    if (kind.case === "hello") this.down.push({ case: "welcome", value: { silenceMs: 1e8 } });
    if (kind.case === "open" && !isConversation(kind.value.conversation)) {
      this.down.push({ case: "closed", value: { conversation: kind.value.conversation } });
    } else if (kind.case === "open" || kind.case === "close") {
      this.waiting = kind.case === "open" ? kind.value : undefined;
      this.shown = undefined;
    } else if (kind.case === "submit") {
      const { writer, number, isRefused } = this.host.order(kind.value.delta);
      const { gatherMs } = this.host;
      const value = { conversation: ID, writer, number };
      if (isRefused) this.down.push({ case: "refused", value });
      else this.down.push({ case: "saved", value: { ...value, gatherMs } });
    }
    return true;
  }

  /** The host reads one writer's first unread delta before those of other writers. */
  favour(pick: <Choice>(choices: Choice[]) => Choice): void {
    const unread = this.received.slice(this.taken);
    const end = unread.findIndex((kind) => kind.case !== "submit");
    const writers = (end < 0 ? unread : unread.slice(0, end)).map(
      (kind) => kind.case === "submit" && fromBinary(DeltaSchema, kind.value.delta).writer,
    );
    if (writers.length === 0) return;
    const index = this.taken + writers.indexOf(pick(writers));
    this.received.splice(this.taken, 0, ...this.received.splice(index, 1));
  }

  /** The host answers the Open, or else sends what is new. */
  serve(): boolean {
    const { host, waiting, shown } = this;
    const head = { conversation: ID, version: BigInt(host.version), hash: hashAt(host.version) };
    if (this.closed || (!waiting && (shown ?? host.version) === host.version)) return false;
    this.waiting = undefined;
    this.shown = host.version;
    if (!waiting) {
      const changes = host.changes.slice((shown ?? 0) - 1).map((change) => ({
        author: change.author,
        writer: BigInt(change.writer),
        number: BigInt(change.number),
        timeMs: BigInt(change.timeMs),
        ops: change.ops.map(encodeOp),
      }));
      this.down.push({ case: "update", value: { ...head, changes } });
      return true;
    }
    const content = host.document.content();
    if (waiting.hash.length === 0) {
      this.down.push({ case: "snapshot", value: { ...head, content } });
      return true;
    }
    const [after, writer] = [Number(waiting.version), Number(waiting.writer)];
    this.down.push({ case: "resumed", value: { conversation: ID, version: waiting.version } });
    if (writer === 0 || host.version - after < 3) {
      this.shown = after;
      return true;
    }
    const [number, unseen] = [BigInt(host.lastNumber(writer)), host.unseen(writer, after)];
    this.down.push({
      case: "leap",
      value: { ...head, after: waiting.version, content, number, unseen },
    });
    return true;
  }

  /** The client reads one message. */
  download(): boolean {
    const kind = this.closed ? undefined : this.down.shift();
    if (kind) this.tell(kind);
    return kind !== undefined;
  }
}
