// The host's limits, checked here first so that a person hears at once and keeps their text.
import type { Attributes } from "./attributes";
import type { Message } from "./message";

export const LIMITS = {
  /** Deleted items included. */
  messageItems: 4_000_000,
  stepAttributes: 64,
  attributeValueBytes: 8 << 10,
  /** Half of the host's limit for a delta, which leaves room for the delta's other fields. */
  opBytes: 128 << 10,
  /** Of one step: what the other half leaves. */
  stepAttributeBytes: 126 << 10,
} as const;

const ATTRIBUTE_KEY = /^[\w.-]{1,64}$/;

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
  let totalBytes = 0;
  for (const [key, value] of attributes) {
    if (!ATTRIBUTE_KEY.test(key))
      throw new RangeError("An attribute's key must be 1 to 64 of A-Z a-z 0-9 . _ -");
    checkText(value);
    const bytes = utf8.encode(value).length;
    if (bytes > LIMITS.attributeValueBytes) throw new LimitError(`That ${key} is too long.`);
    totalBytes += key.length + bytes;
  }
  if (attributes.size > LIMITS.stepAttributes || totalBytes > LIMITS.stepAttributeBytes)
    throw new LimitError("Those are more attributes than one edit can set.");
}

/** At least the size of an encoded step with these attributes, leaving out its text. */
export function stepBytes(attributes: Attributes): number {
  let bytes = 24;
  for (const [key, value] of attributes) bytes += 12 + key.length + 3 * value.length;
  return bytes;
}
