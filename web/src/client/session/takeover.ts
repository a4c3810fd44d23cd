import { fromBinary } from "@bufbuild/protobuf";
import { decodeChange, decodeOp } from "../document/codec";
import type { LocalDocument } from "../document/local-document";
import type { Change } from "../document/ops";
import { UnsavedDeltas } from "../document/unsaved-deltas";
import type * as wire from "../generated/lattice/client_pb";
import { DeltaSchema } from "../generated/lattice/document_pb";
import type { Submission } from "./submission";
import { type Head, Writer } from "./writer";

/**
 * Carries on as an earlier writer whose deltas are not saved yet, as after a reload while the host
 * is down. Only the same writer can type after its own unsaved text, because only its positions
 * count that text. If the document is newer than the deltas, this first gathers what came between.
 */
export class Takeover {
  readonly writer: number;
  /** Of the oldest delta. */
  readonly base: Head;
  private readonly changes: Change[] = [];

  constructor(
    private readonly submissions: readonly [Submission, ...Submission[]],
    readonly document: LocalDocument,
    private readonly head: Head,
  ) {
    const { baseVersion, baseHash } = fromBinary(DeltaSchema, submissions[0].bytes);
    this.writer = submissions[0].writer;
    this.base = { version: Number(baseVersion), hash: baseHash };
  }

  /** Whether the writer had seen versions that the document lacks. */
  get isAhead(): boolean {
    const newest = this.submissions.at(-1) ?? this.submissions[0];
    return fromBinary(DeltaSchema, newest.bytes).baseVersion > this.head.version;
  }

  get isReady(): boolean {
    return this.gathered === this.head.version;
  }

  /** Takes an update that goes on from the base. Returns its changes that the document lacks. */
  gather({ version, changes }: wire.Update): wire.Change[] {
    if (Number(version) - changes.length !== this.gathered) return [];
    const known = this.head.version - this.gathered;
    for (const change of changes.slice(0, known)) this.changes.push(decodeChange(change));
    return changes.slice(known);
  }

  /**
   * Whether the deltas are of this history, and the last is not in it. A writer whose deltas were all
   * saved may have sent one more before it was stored.
   */
  fits(author: string): boolean {
    const { base, head, submissions } = this;
    const isSameHistory =
      base.version < head.version || base.hash.every((byte, i) => byte === head.hash[i]);
    return isSameHistory && this.savedNumber(author) < (submissions.at(-1)?.number ?? 0);
  }

  /** Shows the deltas that the document lacks, and returns their writer. */
  complete(author: string): Writer {
    const { writer: id, changes } = this;
    const savedNumber = this.savedNumber(author);
    const history = { after: this.base.version, changes };
    const unsaved = new UnsavedDeltas(this.document, history, { author, writer: id });
    const writer = new Writer(this.submissions[0].conversation, author, id);
    for (const submission of this.submissions) {
      const { baseVersion, ops } = fromBinary(DeltaSchema, submission.bytes);
      const delta = { baseVersion: Number(baseVersion), ops: ops.map(decodeOp) };
      const isSaved = submission.number <= savedNumber;
      writer.follow(submission, isSaved ? undefined : unsaved.apply(delta));
    }
    unsaved.noteArrivals();
    return writer;
  }

  private savedNumber(author: string): number {
    const { changes, writer } = this;
    return changes.findLast((it) => it.author === author && it.writer === writer)?.number ?? 0;
  }

  private get gathered(): number {
    return this.base.version + this.changes.length;
  }
}
