import { fromBinary } from "@bufbuild/protobuf";
import { decodeOp } from "../document/codec";
import { ANCHOR_MARKER } from "../document/item-list";
import type { Step } from "../document/ops";
import { DeltaSchema } from "../generated/lattice/document_pb";
import type { Submission } from "./writer";

/** Text that the writer inserted at consecutive positions. Deleted characters are empty. */
interface Passage {
  position: number;
  chars: string[];
}

/**
 * What a writer typed in some deltas, for people to read when the document itself is not at hand.
 * The title comes first, and a blank line parts messages.
 *
 * Positions compare only between deltas with the same base version. So a backspace removes a letter
 * only within one base, and across bases text is kept in the order typed: nothing is ever dropped.
 */
export function typedText(submissions: readonly Submission[]): string {
  const texts = new Map<number, string>();
  let passages = new Map<number, Passage[]>();
  const settle = () => {
    for (const [message, list] of passages) {
      const text = list.map(({ chars }) => chars.join("")).filter((part) => part !== "");
      texts.set(message, (texts.get(message) ?? "") + text.join(" … "));
    }
    passages = new Map();
  };
  let title = "";
  let baseVersion: bigint | undefined;
  for (const { bytes } of submissions) {
    const delta = fromBinary(DeltaSchema, bytes);
    if (delta.baseVersion !== baseVersion) settle();
    baseVersion = delta.baseVersion;
    for (const op of delta.ops.map(decodeOp)) {
      if (op.kind === "setAttribute" && op.key === "title") title = op.value;
      if (op.kind !== "edit") continue;
      const list = passages.get(op.message) ?? [];
      passages.set(op.message, list);
      applySteps(list, op.steps);
    }
  }
  settle();
  return [title, ...texts.values()]
    .map((text) => text.replaceAll(ANCHOR_MARKER, "").replace(/^\n+|(?<!\n)\n+$/g, ""))
    .filter((text) => text !== "")
    .join("\n\n")
    .trim();
}

function applySteps(passages: Passage[], steps: readonly Step[]): void {
  let position = 0;
  for (const step of steps) {
    position += step.keep;
    if (step.kind === "insert") {
      const chars = [...step.text];
      insert(passages, position, chars);
      position += chars.length;
      continue;
    }
    for (const passage of step.kind === "delete" ? passages : []) {
      const from = position - passage.position;
      passage.chars.fill("", Math.max(0, from), Math.max(0, from + step.count));
    }
    position += step.count;
  }
}

function insert(passages: Passage[], position: number, chars: string[]): void {
  const around = passages.find(
    (passage) =>
      passage.position <= position && position <= passage.position + passage.chars.length,
  );
  for (const passage of passages) {
    if (passage !== around && passage.position >= position) passage.position += chars.length;
  }
  if (around) {
    const at = position - around.position;
    // In place, because typing goes on at the end of what may be a long paste.
    for (const char of chars.concat(around.chars.splice(at))) around.chars.push(char);
  } else {
    passages.push({ position, chars });
    passages.sort((a, b) => a.position - b.position);
  }
}

/** Whether all that the delta does is take its author out of the conversation. */
export function isDeparture({ bytes }: Submission): boolean {
  const { author, ops } = fromBinary(DeltaSchema, bytes);
  return ops.every(({ kind }) => kind.case === "removeParticipant" && kind.value === author);
}
