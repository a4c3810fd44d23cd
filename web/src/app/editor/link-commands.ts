import type { ResolvedPos } from "prosemirror-model";
import type { Command, EditorState, Transaction } from "prosemirror-state";
import { ReplaceStep } from "prosemirror-transform";
import { isAddress } from "./links";
import { hrefOf, schema } from "./schema";

export interface LinkRange {
  readonly from: number;
  readonly to: number;
  readonly href: string;
}

function linksInLine($position: ResolvedPos): LinkRange[] {
  const links: LinkRange[] = [];
  if ($position.depth === 0) return links;
  $position.parent.forEach((node, offset) => {
    const mark = schema.marks.link.isInSet(node.marks);
    if (!mark) return;
    const href = hrefOf(mark);
    const start = $position.start() + offset;
    const joined =
      links.at(-1)?.to === start && links.at(-1)?.href === href ? links.pop() : undefined;
    links.push({ from: joined?.from ?? start, to: start + node.nodeSize, href });
  });
  return links;
}

/** The whole link that the selection starts in. */
export function linkAtSelection({ selection: { $from } }: EditorState): LinkRange | undefined {
  return linksInLine($from).find(({ from, to }) => from <= $from.pos && $from.pos < to);
}

/** Links the selection or the link at the caret, or inserts the address. Without one, unlinks. */
export function setLink(href: string | undefined): Command {
  return (state, dispatch) => {
    const { tr, selection } = state;
    const { from, to } = (selection.empty ? linkAtSelection(state) : undefined) ?? selection;
    if (href === undefined) tr.removeMark(from, to, schema.marks.link);
    else if (from < to) tr.addMark(from, to, schema.marks.link.create({ href }));
    else insertAddress(tr, href);
    dispatch?.(tr.scrollIntoView());
    return true;
  };
}

/** Selected words become a link. Anywhere else, a selected address too, the address is the text. */
export function pasteAddress(href: string): Command {
  return (state, dispatch) => {
    const { from, to } = state.selection;
    const selected = state.doc.textBetween(from, to).trim();
    if (selected !== "" && !isAddress(selected)) return setLink(href)(state, dispatch);
    dispatch?.(insertAddress(state.tr, href).scrollIntoView());
    return true;
  };
}

function insertAddress(tr: Transaction, href: string): Transaction {
  return tr.replaceSelectionWith(schema.text(href, [schema.marks.link.create({ href })]), false);
}

/** A link that shows its own address never leads elsewhere, so it follows an edit of that text. */
export function followAddressText(tr: Transaction): void {
  const step = tr.steps.find((it) => it instanceof ReplaceStep);
  if (!step) return;
  const before = tr.docs[tr.steps.indexOf(step)] ?? tr.before;
  const link = linksInLine(before.resolve(step.from)).find(
    ({ from, to }) => from < step.to && step.from < to,
  );
  if (!link) return;
  if (before.textBetween(link.from, link.to) !== link.href) return;
  const mapping = tr.mapping.slice(tr.steps.indexOf(step));
  const [from, to] = [mapping.map(link.from, -1), mapping.map(link.to, 1)];
  const parts = [from, to].flatMap((position) => linksInLine(tr.doc.resolve(position)));
  for (const part of parts) {
    const text = tr.doc.textBetween(part.from, part.to);
    if (part.href !== link.href || part.to <= from || part.from >= to || text === link.href)
      continue;
    if (isAddress(text)) tr.addMark(part.from, part.to, schema.marks.link.create({ href: text }));
    else tr.removeMark(part.from, part.to, schema.marks.link);
  }
}
