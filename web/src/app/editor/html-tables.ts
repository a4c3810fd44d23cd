// Which column of a pasted table a cell is in.

const MAX_COLUMN_SPAN = 50;
const MAX_MERGED_COLUMNS = 1000;

const mergedBefore = new WeakMap<Element, number>();

export function columnSpanOf(cell: Element): number {
  return Math.min(
    Math.max(Math.trunc(Number(cell.getAttribute("colspan"))) || 1, 1),
    MAX_COLUMN_SPAN,
  );
}

/** The number of columns just before a cell that are filled by cells merged down from above. */
export function columnsMergedBefore(cell: Element): number {
  if (!mergedBefore.has(cell)) layOut(cell.parentElement?.parentNode?.children ?? []);
  return mergedBefore.get(cell) ?? 0;
}

function layOut(rows: Iterable<Element>): void {
  /** For each column, the first row that no cell from above reaches. */
  const freeFrom: number[] = [];
  [...rows].forEach((row, y) => {
    let x = 0;
    for (const cell of row.children) {
      const start = x;
      while ((freeFrom[x] ?? 0) > y) x++;
      mergedBefore.set(cell, x - start);
      const span = cell.getAttribute("rowspan");
      const end = span === "0" ? Infinity : y + (Number(span) || 1);
      for (let left = columnSpanOf(cell); left > 0; left--, x++)
        if (x < MAX_MERGED_COLUMNS) freeFrom[x] = end;
    }
  });
}
