// Who has changed each message, and when. A server's Authorship keeps the same by the same rules.
import { fromBinary } from "@bufbuild/protobuf";
import { AuthorshipsSchema } from "../generated/lattice/document_pb";
import { ANCHOR_MARKER } from "./item";
import type { LocalDocument } from "./local-document";
import type { Message } from "./message";
import { type Change, isServer, type Op } from "./ops";
import { fileOf } from "./files";

const MINUTE_MS = 60_000;

/** Whether the message is more than what its author wrote at the time that it shows. */
export function isEdited({ editors, changedMs, timeMs }: Message): boolean {
  return editors.length > 0 || changedMs - timeMs >= MINUTE_MS;
}

/**
 * Reads the lattice.document.Authorships that came with the document's content. A server changes a
 * message only to erase it, so they also tell which erasures a leap may have passed over.
 */
export function loadAuthorships(document: LocalDocument, bytes: Uint8Array): void {
  for (const { message: id, editors, changedMs } of fromBinary(AuthorshipsSchema, bytes).messages) {
    const message = document.message(Number(id));
    if (!message) continue;
    const isKnown = message.editors.some(isServer) && message.changedMs === Number(changedMs);
    if (editors.some(isServer) && !isKnown) document.noteErasure(message);
    message.editors = editors;
    message.changedMs = Number(changedMs);
  }
}

/** Takes in a saved change that has been applied. */
export function noteAuthorship(document: LocalDocument, { author, timeMs, ops }: Change): void {
  for (const op of ops) {
    const message = document.message(messageChangedBy(op));
    if (!message) continue;
    const before = shownOf(message);
    if (author !== message.author && !message.editors.includes(author))
      message.editors = [...message.editors, author];
    message.changedMs = timeMs;
    if (shownOf(message) !== before) document.outlineRevision++;
  }
}

/** Differs whenever the names, or the minute, of a message's last change do. */
function shownOf(message: Message): number {
  return isEdited(message) ? message.editors.length + Math.floor(message.changedMs / MINUTE_MS) : 0;
}

/** 0 for none. Anchoring an inline reply changes none of a message's words. */
function messageChangedBy(op: Op): number {
  if (op.kind === "deleteMessage") return op.id;
  if (op.kind !== "edit") return 0;
  const [step] = op.steps;
  const anchors = op.steps.length === 1 && step?.kind === "insert" && step.text === ANCHOR_MARKER;
  return anchors && !fileOf(step.attributes) ? 0 : op.message;
}
