const CLOCK = new Intl.DateTimeFormat(undefined, { timeStyle: "short" });
const DAY = new Intl.DateTimeFormat(undefined, { month: "short", day: "numeric" });
const DATE = new Intl.DateTimeFormat(undefined, { dateStyle: "medium" });
const FULL = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "medium" });

/** The latest time that a Date holds. Another domain's clock may say anything. */
const MAX_TIME_MS = 8.64e15;

function dateOf(timeMs: number): Date {
  return new Date(Math.min(timeMs, MAX_TIME_MS));
}

function isToday(date: Date): boolean {
  return date.toDateString() === new Date().toDateString();
}

/** The time if it is today, or else the day. */
export function briefTime(timeMs: number): string {
  const date = dateOf(timeMs);
  if (isToday(date)) return CLOCK.format(date);
  return (date.getFullYear() === new Date().getFullYear() ? DAY : DATE).format(date);
}

export function messageTime(timeMs: number): string {
  const date = dateOf(timeMs);
  return isToday(date) ? CLOCK.format(date) : `${briefTime(timeMs)}, ${CLOCK.format(date)}`;
}

export function fullTime(timeMs: number): string {
  return FULL.format(dateOf(timeMs));
}
