// The host's limits, checked here first so that a person hears at once and keeps their text.
import type { Attributes } from "./attributes";
import type { Message } from "./message";

export const LIMITS = {
  /** Deleted items included. */
  messageItems: 4_000_000,
  attributeValueBytes: 8 << 10,
  /** Half of the host's limit for a delta, which leaves room for the delta's other fields. */
  opBytes: 128 << 10,
} as const;

export class LimitError extends Error {}

const utf8 = new TextEncoder();

export function checkText(text: string): void {
  if (!text.isWellFormed()) throw new LimitError("The text holds half of a surrogate pair.");
}

export function checkRoom({ items }: Message, newItems: number): void {
  if (items.size + newItems > LIMITS.messageItems) {
    throw new LimitError("That is more text than one message can hold.");
  }
}

export function checkAttributes(attributes: Attributes): void {
  for (const [key, value] of attributes) {
    checkText(value);
    if (utf8.encode(value).length > LIMITS.attributeValueBytes) {
      throw new LimitError(`That ${key} is too long.`);
    }
  }
}

/** At least the size of an encoded step with these attributes, leaving out its text. */
export function stepBytes(attributes: Attributes): number {
  let bytes = 24;
  for (const [key, value] of attributes) bytes += 12 + key.length + 3 * value.length;
  return bytes;
}
