import type { Arrival } from "./item-list";
import type { LocalDocument, LocalOp } from "./local-document";

/** Others inserted `count` items at `position`, which moved the writer's unsaved text after it. */
export interface Shift {
  readonly message: number;
  readonly position: number;
  readonly count: number;
}

/** By message. */
export type Arrivals = Map<number, Arrival[]>;

/** Adds to `arrivals` what has come since they were last taken, in the messages that the ops edit. */
export function takeArrivals(
  document: LocalDocument,
  locals: readonly LocalOp[],
  arrivals: Arrivals,
): void {
  for (const { op } of locals) {
    if (op.kind !== "edit") continue;
    const taken = document.message(op.message)?.items.arrivals.splice(0) ?? [];
    if (taken.length > 0) arrivals.set(op.message, (arrivals.get(op.message) ?? []).concat(taken));
  }
}

/** From left to right, counted as before the ops, which the document already shows. */
export function shiftsBefore(
  document: LocalDocument,
  locals: readonly LocalOp[],
  arrivals: Arrivals,
): Shift[] {
  return [...arrivals].flatMap(([message, all]) => {
    const items = document.message(message)?.items;
    if (!items) return [];
    const inserted = locals.flatMap(({ op, marked = [] }) =>
      op.kind === "edit" && op.message === message && op.steps[0]?.kind === "insert" ? marked : [],
    );
    const own = items.placed(inserted).map(({ position }) => position);
    const sorted = all
      .map(({ first, count }) => ({ at: items.positionAfter(first) - 1, count }))
      .sort((a, b) => a.at - b.at);
    const joined: { at: number; count: number }[] = [];
    for (const { at, count } of sorted) {
      const last = joined.at(-1);
      if (last && at <= last.at + last.count) last.count += count;
      else joined.push({ at, count });
    }
    return joined.map(({ at, count }) => ({
      message,
      position: at - own.filter((position) => position < at).length,
      count,
    }));
  });
}
