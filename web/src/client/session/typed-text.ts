import { fromBinary } from "@bufbuild/protobuf";
import { NO_ATTRIBUTES, patched } from "../document/attributes";
import { decodeOp } from "../document/codec";
import { stretchesOf } from "../document/edits";
import { Item, itemsOf } from "../document/item";
import type { LocalDocument, LocalOp } from "../document/local-document";
import { markedText } from "../document/marked-text";
import { isMark, type Op, type Step } from "../document/ops";
import { isAnnouncement } from "../document/restorations";
import { DeltaSchema } from "../generated/lattice/document_pb";
import type { Submission } from "./submission";

/** What some deltas of one writer do, for people to read. */
export interface Typing {
  /** What they add. The title comes first, and a blank line parts messages. */
  readonly text: string;
  /** Their other ops: on people, attributes and whole messages, and on text that was there before. */
  readonly others: readonly Op[];
}

/** Items that the writer inserted at consecutive positions. */
interface Passage {
  position: number;
  readonly items: Item[];
}

export function typedText(submissions: readonly Submission[]): string {
  return typingInDeltas(submissions).text;
}

/** From the unsaved ops of a document, whose items say exactly what became of each letter. */
export function typingInDocument(document: LocalDocument, locals: readonly LocalOp[]): Typing {
  const inserted = new Map<number, Item[]>();
  const others: Op[] = [];
  for (const { op, marked = [] } of locals) {
    if (op.kind === "edit" && op.steps[0]?.kind === "insert") {
      const items = inserted.get(op.message) ?? [];
      inserted.set(op.message, items);
      for (const item of marked) items.push(item);
    } else if (op.kind !== "edit" || (!isAnnouncement(op) && marked.some((it) => !it.unsaved))) {
      others.push(op);
    }
  }
  const messages = [...inserted].map(([id, items]) => {
    const message = document.message(id);
    return message ? joined(stretchesOf(message, items)) : [];
  });
  return typingOf(messages, others);
}

/**
 * For when the document is not at hand. Positions compare between deltas with the same base version,
 * or by their shifts. Across bases without those, text is kept in the order typed, and a backspace
 * removes no letter: nothing is ever dropped.
 */
export function typingInDeltas(submissions: readonly Submission[]): Typing {
  const settled = new Map<number, Item[]>();
  const others: Op[] = [];
  let passages = new Map<number, Passage[]>();
  const settle = () => {
    for (const [message, list] of passages) {
      const items = settled.get(message) ?? [];
      settled.set(message, items);
      for (const item of joined(list)) items.push(item);
    }
    passages = new Map();
  };
  let baseVersion: bigint | undefined;
  for (const { bytes, shifts } of submissions) {
    const delta = fromBinary(DeltaSchema, bytes);
    if (!shifts && delta.baseVersion !== baseVersion) settle();
    for (const { message, position, count } of shifts ?? [])
      for (const passage of passages.get(message) ?? [])
        if (passage.position >= position) passage.position += count;
    baseVersion = delta.baseVersion;
    for (const op of delta.ops.map(decodeOp)) {
      if (op.kind === "edit") {
        const list = passages.get(op.message) ?? [];
        passages.set(op.message, list);
        if (isAnnouncement(op) || applySteps(list, op.steps)) continue;
      }
      others.push(op);
    }
  }
  settle();
  return typingOf([...settled.values()], others);
}

function typingOf(messages: readonly Item[][], ops: readonly Op[]): Typing {
  const isTitle = (op: Op) => op.kind === "setAttribute" && op.key === "title";
  const title = ops.findLast(isTitle);
  // Addresses were typed too, even those of links on text that is not here.
  const links = ops
    .flatMap((op) => (op.kind === "edit" ? op.steps : []))
    .map((step) => (step.kind === "format" ? (step.attributes.get("link") ?? "") : ""));
  const texts = [title?.kind === "setAttribute" ? title.value : "", ...messages.map(markedText)];
  const text = [
    ...texts,
    ...new Set(links.filter((link) => !texts.some((it) => it.includes(link)))),
  ]
    .map((part) => part.replace(/^\n+|(?<!\n)\n+$/g, ""))
    .filter((part) => part !== "")
    .join("\n\n")
    .trim();
  const isTold = (op: Op) => op.kind !== "addMessage" && !isTitle(op) && !isMark(op);
  return { text, others: ops.filter(isTold) };
}

/** The live items, with a sign of each gap between them. */
function joined(passages: readonly Passage[]): Item[] {
  return passages
    .map(({ items }) => items.filter((item) => !item.deleted))
    .filter((items) => items.length > 0)
    .flatMap((items, index) => (index > 0 ? [new Item(" … ", NO_ATTRIBUTES), ...items] : items));
}

/** Returns whether the steps touched only the passages. */
function applySteps(passages: Passage[], steps: readonly Step[]): boolean {
  let position = 0;
  let missed = 0;
  for (const step of steps) {
    position += step.keep;
    if (step.kind === "insert") {
      const items = itemsOf(step);
      insert(passages, position, items);
      position += items.length;
      continue;
    }
    missed += step.count;
    for (const passage of passages) {
      const from = position - passage.position;
      for (const item of passage.items.slice(Math.max(0, from), Math.max(0, from + step.count))) {
        if (step.kind === "delete") item.deleted = true;
        else item.attributes = patched(item.attributes, step.attributes);
        missed--;
      }
    }
    position += step.count;
  }
  return missed === 0;
}

function insert(passages: Passage[], position: number, items: Item[]): void {
  const around = passages.find(
    (passage) =>
      passage.position <= position && position <= passage.position + passage.items.length,
  );
  for (const passage of passages) {
    if (passage !== around && passage.position >= position) passage.position += items.length;
  }
  if (around) {
    const at = position - around.position;
    // In place, because typing goes on at the end of what may be a long paste.
    for (const item of items.concat(around.items.splice(at))) around.items.push(item);
  } else {
    passages.push({ position, items: [...items] });
    passages.sort((a, b) => a.position - b.position);
  }
}

/** Whether all that the delta does is take its author out of the conversation. */
export function isDeparture({ bytes }: Submission): boolean {
  const { author, ops } = fromBinary(DeltaSchema, bytes);
  return ops.every(({ kind }) => kind.case === "removeParticipant" && kind.value === author);
}
