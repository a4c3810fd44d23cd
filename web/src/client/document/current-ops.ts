import type { Item } from "./item";
import type { LocalDocument, LocalOp } from "./local-document";
import type { Step } from "./ops";

/**
 * A writer's newest ops, with positions that count the document's present version. They are read
 * from the ops' items, less those that a later one of the ops inserted.
 */
export function currentOps(document: LocalDocument, locals: readonly LocalOp[]): LocalOp[] {
  const later = new Map<number, number[]>();
  const moved = locals.toReversed().map((local): LocalOp => {
    const { op, marked = [] } = local;
    const [first, ...rest] = op.kind === "edit" ? op.steps : [];
    if (op.kind !== "edit" || !first) return local;
    const positionsOf = (items: readonly Item[]) =>
      document
        .message(op.message)
        ?.items.placed(items)
        .map(({ position }) => position) ?? [];
    const [own, inserted] = [positionsOf(marked), later.get(op.message) ?? []];
    const positions = own.map((at) => at - inserted.filter((other) => other < at).length);
    if (first.kind === "insert") later.set(op.message, [...inserted, ...own]);
    const steps =
      first.kind === "insert"
        ? [{ ...first, keep: positions[0] ?? 0 }, ...rest]
        : rangesOver(positions, first);
    return { op: { ...op, steps }, marked };
  });
  return moved.reverse();
}

function rangesOver(positions: readonly number[], like: Step & { count: number }): Step[] {
  const steps: (Step & { count: number })[] = [];
  let end = 0;
  for (const position of positions) {
    const last = position === end ? steps.pop() : undefined;
    steps.push({ ...like, keep: last?.keep ?? position - end, count: (last?.count ?? 0) + 1 });
    end = position + 1;
  }
  return steps;
}
