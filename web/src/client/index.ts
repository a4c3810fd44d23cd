// The client library. It needs no DOM; docs/clients.md shows its use from Node.
export type * from "./attention";
export {
  type Attributes,
  attributesOf,
  difference,
  NO_ATTRIBUTES,
  patched,
  sameAttributes,
} from "./document/attributes";
export { isEdited, noteAuthorship } from "./document/authorship";
export * from "./document/controls";
export { Edits, newMessage, spansOf } from "./document/edits";
export * from "./document/files";
export { addLeadingMarker, firstLineMarker } from "./document/first-line";
export * from "./document/groups";
export { ANCHOR_MARKER, Item, itemsOf, LINE_MARKER } from "./document/item";
export { checkRoom, LimitError } from "./document/limits";
export { LocalDocument } from "./document/local-document";
export { EVERYONE, silenced } from "./document/mentions";
export type { Message } from "./document/message";
export {
  type Change,
  isErasure,
  type Op,
  type Role,
  ROLES,
  type Span,
  type Step,
} from "./document/ops";
export * from "./document/origins";
export { UndoHistory } from "./document/undo";
export * from "./http-api";
export * from "./names";
export { Client, type ClientOptions, type InboxNews } from "./session/client";
export type { ConnectionState, Socket } from "./session/connection";
export type { Access, Conversation, HostStatus } from "./session/conversation";
export { Listeners } from "./session/listeners";
export type { Refusal, SaveState, SubmissionStore, Wait } from "./session/outbox";
export { type Peer, type Place, samePlace } from "./session/presence";
export { lastRolesIn } from "./session/role-changes";
export { typedText } from "./session/typed-text";
export type { Submission } from "./session/submission";
