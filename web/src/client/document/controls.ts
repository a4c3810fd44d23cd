// The attributes by which owners keep order, from rule level 2. See docs/keeping-order.md.
import { isAddress } from "../names";

/** What owners can keep to themselves. */
export const RESTRICTIONS = ["invite", "everyone", "title", "summary"] as const;
export type Restriction = (typeof RESTRICTIONS)[number];

const LOCK = /^!lock\.[1-9]\d{0,15}$/;

export function lockKey(message: number): string {
  return `!lock.${message}`;
}

/** No group admits that person. */
export function banKey(address: string): string {
  return `!ban.${address}`;
}

/** The person whom a key bans, if it is such a key. */
export function bannedBy(key: string): string | undefined {
  const address = key.slice(banKey("").length);
  return key.startsWith(banKey("")) && isAddress(address) ? address : undefined;
}

export function restrictionKey(what: Restriction): string {
  return `!${what}`;
}

export function isControlKey(key: string): boolean {
  return key.startsWith("!");
}

export function isLockKey(key: string): boolean {
  return LOCK.test(key);
}

/** After how many days without a change the conversation is erased. */
export const RETENTION = "!retention";

export function isControl(key: string, value: string): boolean {
  if (key === RETENTION) return /^([1-9]\d{0,4})?$/.test(value) && Number(value) <= 36_500;
  const isKey =
    isLockKey(key) ||
    bannedBy(key) !== undefined ||
    RESTRICTIONS.some((it) => key === restrictionKey(it));
  return isKey && (value === "" || value === "1");
}
