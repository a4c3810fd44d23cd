// A link whose text is an address leads to that address. Two edits of it at once each store the
// address that one person saw, and the merged text is neither.
import { ANCHOR_MARKER, attributesOf, type Edits, type Item, type Message } from "../../client";
import { isAddress, isShortened, MAX_LINK_LENGTH } from "./links";

interface Link {
  readonly items: Item[];
  text: string;
  /** Undefined if its items differ. */
  href: string | undefined;
}

/** The items of links whose parts lead to different places, with the address that they spell. */
export function splitLinks(items: readonly Item[]): Map<Item, string> {
  const split = linksIn(items).filter((link) => link.href === undefined && misleads(link));
  return new Map(split.flatMap(({ items, text }) => items.map((item) => [item, text])));
}

function misleads({ text, href }: Link): boolean {
  return text !== href && isAddress(text) && !isShortened(text);
}

/** The change that stores the right address for the link that `item` is in, if it needs one. */
export function mendLink(message: Message, item: Item): ((edits: Edits) => void) | undefined {
  const position = message.items.visiblePositionAfter(item);
  const near = message.items.slice(position - MAX_LINK_LENGTH, position + MAX_LINK_LENGTH);
  const link = linksIn(near).find(({ items }) => items.includes(item));
  if (!link || !misleads(link)) return undefined;
  return (edits) => edits.format(message, link.items, attributesOf({ link: link.text }));
}

/** Neighbouring links count as one, unless one is whole already or the next starts an address. */
function linksIn(items: readonly Item[]): Link[] {
  const links: Link[] = [];
  let link: Link | undefined;
  items.forEach((item, i) => {
    if (item.char === ANCHOR_MARKER) return;
    const href = item.attributes.get("link");
    if (href === undefined) {
      link = undefined;
      return;
    }
    const differs = href !== link?.items.at(-1)?.attributes.get("link");
    if (!link || (differs && (link.text === link.href || startsAddress(items.slice(i, i + 8)))))
      links.push((link = { items: [], text: "", href }));
    else if (differs) link.href = undefined;
    link.items.push(item);
    link.text += item.char;
  });
  return links;
}

function startsAddress(items: readonly Item[]): boolean {
  return /^https?:\/\//i.test(items.map(({ char }) => char).join(""));
}
