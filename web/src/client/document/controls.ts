// The attributes by which owners keep order, from rule level 2. See docs/keeping-order.md.

/** What owners can keep to themselves. */
export const RESTRICTIONS = ["invite", "everyone", "title", "summary"] as const;
export type Restriction = (typeof RESTRICTIONS)[number];

const LOCK = /^!lock\.[1-9]\d{0,15}$/;

export function lockKey(message: number): string {
  return `!lock.${message}`;
}

export function restrictionKey(what: Restriction): string {
  return `!${what}`;
}

export function isLockKey(key: string): boolean {
  return LOCK.test(key);
}

/** After how many days without a change the conversation is erased. */
export const RETENTION = "!retention";

export function isControl(key: string, value: string): boolean {
  if (key === RETENTION) return /^([1-9]\d{0,4})?$/.test(value) && Number(value) <= 36_500;
  const isKey = isLockKey(key) || RESTRICTIONS.some((it) => key === restrictionKey(it));
  return isKey && (value === "" || value === "1");
}
