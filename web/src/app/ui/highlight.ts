const MAX_RANGES = 1000;

/** Marks a search's words in some elements' text, without changing the page. CSS styles it by name. */
export function highlight(name: string, elements: Iterable<Element>, query: string): void {
  const words = wordsOf(query);
  if (words.length === 0) {
    CSS.highlights.delete(name);
    return;
  }
  const pattern = new RegExp(words.join("|"), "giu");
  CSS.highlights.set(name, new Highlight(...rangesOf(pattern, elements)));
}

/** In lower case, and only letters and digits. */
export function wordsOf(query: string): string[] {
  return query.toLowerCase().match(/[\p{L}\p{M}\p{N}]+/gu) ?? [];
}

function rangesOf(pattern: RegExp, elements: Iterable<Element>): Range[] {
  const ranges: Range[] = [];
  for (const element of elements) {
    const walker = document.createTreeWalker(element, NodeFilter.SHOW_TEXT);
    for (let node = walker.nextNode(); node instanceof Text; node = walker.nextNode()) {
      for (const match of node.data.matchAll(pattern)) {
        const range = new Range();
        range.setStart(node, match.index);
        range.setEnd(node, match.index + match[0].length);
        if (ranges.push(range) === MAX_RANGES) return ranges;
      }
    }
  }
  return ranges;
}
