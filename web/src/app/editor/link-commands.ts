import type { ResolvedPos } from "prosemirror-model";
import type { Command, EditorState, Transaction } from "prosemirror-state";
import { isAddress } from "./links";
import { hrefOf, schema } from "./schema";

export interface LinkRange {
  readonly from: number;
  readonly to: number;
  readonly href: string;
}

export function linksInLine($position: ResolvedPos): LinkRange[] {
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
