import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { sha256 } from "@noble/hashes/sha2.js";
import { encodeOp } from "../document/codec";
import { currentOps } from "../document/current-ops";
import { LIMITS } from "../document/limits";
import type { LocalDocument, LocalOp } from "../document/local-document";
import { isRoleChangeMark, randomId } from "../document/ops";
import { type Arrivals, shiftsBefore, takeArrivals } from "../document/shifts";
import { DeltaSchema, type Op, OpSchema } from "../generated/lattice/document_pb";
import type { Submission } from "./submission";
import { changesAccess } from "./turns";

const LINK_BYTES = 16;
/** Each keystroke encodes and stores a gathered delta again, so it stays small. */
const MOST_GATHERED_ITEMS = 256;

const linkTo = (delta: Uint8Array) => sha256(delta).slice(0, LINK_BYTES);

/** A version and its history hash. */
export interface Head {
  readonly version: number;
  readonly hash: Uint8Array;
}

export function firstHead(conversation: string): Head {
  return {
    version: 0,
    hash: sha256(new TextEncoder().encode(`lattice-conversation-1:${conversation}`)),
  };
}

/** Whether a writer's unsaved deltas start with the one that creates their conversation. */
export function isCreation([first]: readonly Submission[]): boolean {
  return first?.number === 1 && fromBinary(DeltaSchema, first.bytes).baseVersion === 0n;
}

/** Numbers and chains one open editor's deltas, and remembers their ops until they come back. */
export class Writer {
  lastNumber = 0;
  private previous = new Uint8Array();
  /** What the newest delta links to, if it was made here and so can be made again. */
  private beforeNewest: typeof this.previous | undefined;
  private readonly unconfirmed = new Map<number, LocalOp[]>();
  /** Those that the newest delta tells of. */
  private arrivals: Arrivals = new Map();

  constructor(
    private readonly conversation: string,
    private readonly author: string,
    readonly id = randomId(),
  ) {}

  /** Whether all its deltas have come back. */
  get isSettled(): boolean {
    return this.unconfirmed.size === 0;
  }

  /** Writes ops that the document has just taken. */
  edit(ops: readonly LocalOp[], base: Head, document: LocalDocument): Submission[] {
    if (ops.length > 0) this.arrivals = new Map();
    return this.writeWithShifts(ops, base, document);
  }

  /** One delta, unless the ops are too large for one. */
  write(ops: readonly LocalOp[], base: Head): Submission[] {
    const batches: { local: LocalOp[]; encoded: Op[]; bytes: number }[] = [];
    for (const local of ops) {
      const encoded = encodeOp(local.op);
      const bytes = toBinary(OpSchema, encoded).length;
      let batch = batches.at(-1);
      const followsMark = isRoleChangeMark(batch?.local.at(-1)?.op);
      if (!batch || (batch.bytes + bytes > LIMITS.opBytes && !followsMark)) {
        batch = { local: [], encoded: [], bytes: 0 };
        batches.push(batch);
      }
      batch.local.push(local);
      batch.encoded.push(encoded);
      batch.bytes += bytes;
    }
    return batches.map(({ local, encoded }) => {
      this.unconfirmed.set(++this.lastNumber, local);
      return this.submission(encoded, base);
    });
  }

  /** As `edit`, but makes the newest delta again with these ops too. It must not have been sent. */
  extend(ops: readonly LocalOp[], base: Head, document: LocalDocument): Submission[] {
    const newest = this.unconfirmed.get(this.lastNumber) ?? [];
    const all = [...newest, ...ops];
    const items = all.reduce((sum, { marked }) => sum + (marked?.length ?? 1), 0);
    // A change of access ends its delta, all of which someone whom it shuts out is sent.
    const isFull = items > MOST_GATHERED_ITEMS || newest.some(changesAccess);
    if (ops.length === 0 || isFull || !this.beforeNewest) return this.edit(ops, base, document);
    this.lastNumber--;
    this.previous = this.beforeNewest;
    return this.writeWithShifts(currentOps(document, all), base, document);
  }

  /** Carries on after a delta that this writer made earlier. `ops` are given while it is unsaved. */
  follow({ number, bytes }: Submission, ops: LocalOp[] | undefined): void {
    this.lastNumber = number;
    this.previous = linkTo(bytes);
    if (ops) this.unconfirmed.set(number, ops);
  }

  /** The ops of a delta whose entry has arrived. */
  confirm(number: number): LocalOp[] {
    const ops = this.unconfirmed.get(number);
    if (!ops) throw new RangeError(`This writer is not waiting for delta ${number}.`);
    this.unconfirmed.delete(number);
    return ops;
  }

  /** Whether this delta has yet to come back. */
  awaits(number: number): boolean {
    return this.unconfirmed.has(number);
  }

  /** Whether a delta before this number has yet to come back. */
  awaitsBefore(number: number): boolean {
    return [...this.unconfirmed.keys()].some((waiting) => waiting < number);
  }

  /** The ops of the waiting deltas up to a number. */
  opsUpTo(number: number): LocalOp[] {
    return [...this.unconfirmed].flatMap(([waiting, ops]) => (waiting <= number ? ops : []));
  }

  /** The ops of the waiting deltas from a number on. */
  opsFrom(number: number): LocalOp[] {
    return [...this.unconfirmed].flatMap(([waiting, ops]) => (waiting >= number ? ops : []));
  }

  /** The ops of all the waiting deltas up to a number. */
  confirmUpTo(number: number): LocalOp[] {
    const due = [...this.unconfirmed.keys()].filter((waiting) => waiting <= number);
    return due.flatMap((waiting) => this.confirm(waiting));
  }

  private writeWithShifts(ops: readonly LocalOp[], base: Head, document: LocalDocument) {
    if (ops.length === 0) return [];
    takeArrivals(document, ops, this.arrivals);
    const shifts = shiftsBefore(document, ops, this.arrivals);
    const deltas = this.write(ops, base);
    if (deltas.length > 1) this.arrivals = new Map();
    return deltas.map((delta, index) => ({ ...delta, shifts: index === 0 ? shifts : [] }));
  }

  private submission(ops: Op[], base: Head): Submission {
    const delta = create(DeltaSchema, {
      author: this.author,
      writer: BigInt(this.id),
      number: BigInt(this.lastNumber),
      baseVersion: BigInt(base.version),
      baseHash: base.hash,
      previous: this.previous,
      ops,
    });
    const bytes = toBinary(DeltaSchema, delta);
    this.beforeNewest = this.previous;
    this.previous = linkTo(bytes);
    return { conversation: this.conversation, writer: this.id, number: this.lastNumber, bytes };
  }
}
