import type { Attributes } from "./attributes";

export type Role = "reader" | "contributor" | "editor" | "owner";

/** From the least to the most. */
export const ROLES: readonly Role[] = ["reader", "contributor", "editor", "owner"];

/** Keeps some items, then acts. Counts include deleted items. */
export type Step = { readonly keep: number } & (
  | { readonly kind: "insert"; readonly text: string; readonly attributes: Attributes }
  | { readonly kind: "delete"; readonly count: number }
  | { readonly kind: "format"; readonly count: number; readonly attributes: Attributes }
);

export type Op =
  | { readonly kind: "edit"; readonly message: number; readonly steps: readonly Step[] }
  | { readonly kind: "addMessage"; readonly id: number; readonly parent: number }
  | { readonly kind: "deleteMessage"; readonly id: number }
  | { readonly kind: "setParticipant"; readonly address: string; readonly role: Role }
  | { readonly kind: "removeParticipant"; readonly address: string }
  // A server says whether anyone is behind the address. It changes no content.
  | { readonly kind: "setStanding"; readonly address: string }
  | { readonly kind: "setAttribute"; readonly key: string; readonly value: string };

/**
 * Tells the host that the `setParticipant` after it changes a role, and must not add anyone. It
 * removes an attribute that nobody sets, so it changes nothing.
 */
export const ROLE_CHANGE_MARK = { kind: "setAttribute", key: "role-change", value: "" } as const;

export function isRoleChangeMark(op: Op | undefined): boolean {
  return op?.kind === "setAttribute" && op.key === ROLE_CHANGE_MARK.key && op.value === "";
}

/** At the start of a writer's first delta: refuse this if that delta of the same author's is refused. */
export function prerequisiteMark(writer: number, number: number): Op {
  return { kind: "setAttribute", key: `after.${writer}.${number}`, value: "" };
}

/** Whether it only says on what condition a role is set. */
export function isMark(op: Op): boolean {
  const isPrerequisite =
    op.kind === "setAttribute" && !op.value && /^after(\.\d+){2}$/.test(op.key);
  return isPrerequisite || isRoleChangeMark(op);
}

/** Whether it is a host's mark, which erases the messages that it deletes. */
export function isErasure({ author, ops }: Change): boolean {
  const last = ops.at(-1);
  return last?.kind === "setAttribute" && last.key === "erased" && isServer(author);
}

export function isServer(author: string): boolean {
  return author.startsWith("_server@");
}

/** One version of a history, rebased so that it applies to the version before. */
export interface Change {
  readonly author: string;
  readonly writer: number;
  readonly number: number;
  readonly timeMs: number;
  readonly ops: readonly Op[];
}

/** Text whose items share their attributes. */
export interface Span {
  readonly text: string;
  readonly attributes: Attributes;
}

/** Deleted items, then a span. */
export interface Run extends Span {
  readonly deleted: number;
}

/** A random id for a writer or a message: not 0, and below 2^53. */
export function randomId(): number {
  const [bits = 0n] = crypto.getRandomValues(new BigUint64Array(1));
  return Number(bits >> 11n) || 1;
}
