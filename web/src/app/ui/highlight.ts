const MAX_RANGES = 1000;
/** A word may run through several of these, but not from one line into the next. */
const INLINE = "a, span, strong, em, u, s, code";

/** Marks a search's words in some elements' text, without changing the page. CSS styles it by name. */
export function highlight(name: string, elements: Iterable<Element>, query: string): void {
  const words = wordsOf(query);
  if (words.length === 0) {
    CSS.highlights.delete(name);
    return;
  }
  const ranges = new Highlight();
  for (const range of rangesOf(words, elements)) if (ranges.add(range).size === MAX_RANGES) break;
  CSS.highlights.set(name, ranges);
}

export function firstMatch(element: Element, query: string): Range | undefined {
  const [range] = rangesOf(wordsOf(query), [element]);
  return range;
}

/** As the server reads a search: folded, and split at blanks outside quotation marks. */
export function wordsOf(query: string): string[] {
  return [...query.matchAll(/["“”„«»]([^"“”„«»]+)["“”„«»]?|\S+/g)]
    .map(([word, phrase]) =>
      fold(phrase ?? word)
        .trim()
        .replace(/\s+/g, " "),
    )
    .filter(Boolean);
}

/** Drops what a search ignores: case, accents, Unicode forms and the anchors of inline replies. */
export function fold(text: string): string {
  // Putting a long run of marks in order takes very long, and they are dropped in any case.
  return text
    .replace(/\p{M}{32,}/gu, "")
    .normalize("NFKD")
    .toLowerCase()
    .toUpperCase()
    .replace(/[\p{Mn}\p{Default_Ignorable_Code_Point}\uFFFC]/gu, "");
}

function* rangesOf(words: readonly string[], elements: Iterable<Element>): Generator<Range> {
  for (const element of elements) {
    for (const nodes of linesOf(element)) {
      const text = fold(nodes.map(({ data }) => data).join(""));
      const found = words.filter((word) => text.includes(word));
      const sources = found.length > 0 ? sourcesOf(nodes) : [];
      for (const word of found) {
        for (let at = text.indexOf(word); at >= 0; at = text.indexOf(word, at + word.length)) {
          const [first, last] = [sources[at], sources[at + word.length - 1]];
          if (!first || !last) break;
          const range = new Range();
          range.setStart(first.node, first.from);
          range.setEnd(last.node, last.to);
          yield range;
        }
      }
    }
  }
}

function linesOf(element: Element): Iterable<Text[]> {
  const nodes: Text[] = [];
  const walker = document.createTreeWalker(element, NodeFilter.SHOW_TEXT);
  for (let node = walker.nextNode(); node instanceof Text; node = walker.nextNode())
    nodes.push(node);
  return Map.groupBy(nodes, (node) => node.parentElement?.closest(`:not(${INLINE})`)).values();
}

/** For each UTF-16 unit of the nodes' folded text, the character that it came from. */
function sourcesOf(nodes: readonly Text[]): { node: Text; from: number; to: number }[] {
  return nodes.flatMap((node) =>
    [...node.data.matchAll(/.\p{Mn}*/gsu)].flatMap(({ 0: char, index: from }) =>
      Array.from({ length: char < "\x80" && char.length === 1 ? 1 : fold(char).length }, () => ({
        node,
        from,
        to: from + char.length,
      })),
    ),
  );
}
