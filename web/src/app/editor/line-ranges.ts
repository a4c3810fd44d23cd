import type { Node } from "prosemirror-model";
import type { Transaction } from "prosemirror-state";
import type { EditorView } from "prosemirror-view";

const MARGIN_PX = 500;

export type LineRange = readonly [from: number, to: number];

/** The lines on or near the screen, and any that are selected. There is always one at least. */
export function linesInUse({ dom, state }: EditorView): LineRange {
  const firstBelow = (y: number) => {
    let low = 0;
    for (let high = dom.children.length - 1; low < high;) {
      const middle = (low + high) >> 1;
      if ((dom.children[middle]?.getBoundingClientRect().bottom ?? y) < y) low = middle + 1;
      else high = middle;
    }
    return low;
  };
  const [from, to] = [firstBelow(-MARGIN_PX), firstBelow(innerHeight + MARGIN_PX) + 1];
  const { empty, $from, $to } = state.selection;
  return empty ? [from, to] : [Math.min(from, $from.index(0)), Math.max(to, $to.indexAfter(0))];
}

/** Replaces a range of lines, leaving alone those at each end that have not changed. */
export function replaceLines(tr: Transaction, [from, to]: LineRange, lines: readonly Node[]): void {
  const all = tr.doc.children;
  const old = all.slice(from, to);
  const most = Math.min(old.length, lines.length);
  const same = (i: number) => {
    const line = lines.at(i);
    return line !== undefined && old.at(i)?.eq(line);
  };
  let start = 0;
  while (start < most && same(start)) start++;
  let end = 0;
  while (start + end < most && same(-1 - end)) end++;
  if (start === old.length && start === lines.length) return;
  const positionOf = (index: number) =>
    all.slice(0, index).reduce((sum, node) => sum + node.nodeSize, 0);
  tr.replaceWith(
    positionOf(from + start),
    positionOf(to - end),
    lines.slice(start, lines.length - end),
  );
}
