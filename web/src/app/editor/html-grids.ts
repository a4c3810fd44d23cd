// Chromium leaves out a grid or flex element that holds the whole selection, and copies only its boxes.
import { styleOf } from "./html-styles";
import { hasWords, mayBeLine, PlainCopy, wouldRunTogether } from "./plain-copy";

/** The blank between two tokens belongs to one of them. */
const BLANK_AT_BREAK = /\S \r?\n|\n \S/;

/**
 * Whether the outermost elements are the lines of some code. The plain text has a break between
 * the tokens of a row too, so only what the boxes hold tells a column from a row.
 */
export function areLinesOfCode(root: ParentNode, text: string): boolean {
  const boxes = boxesIn(root);
  if (boxes.length < 2 || !boxes.every(isCodeBox)) return false;
  const seams = brokenSeams(boxes, text);
  if (seams.length < boxes.length - 1) return false;
  const halfOf = <Item>(all: Item[], test: (it: Item) => boolean) =>
    2 * all.filter(test).length >= all.length;
  const areWhole = halfOf(boxes, hasTokens) || halfOf(seams, (it) => wouldRunTogether(...it, true));
  return halfOf(boxes, mayBeLine) || (areWhole && !BLANK_AT_BREAK.test(text));
}

/** Other boxes may be those of a column or of a row, and a blank does for both. */
export function keepWordsApart(root: ParentNode, text: string): void {
  for (const [left, right] of brokenSeams(boxesIn(root), text))
    if (wouldRunTogether(left, right, isCodeBox(left))) left.after(" ");
}

function boxesIn(root: ParentNode): Element[] {
  return [...root.children].filter((it) => it.textContent !== "");
}

/** The neighbours that the plain text has a line break between, which no `br` accounts for. */
function brokenSeams(boxes: readonly Element[], text: string): [Element, Element][] {
  const plain = new PlainCopy(text);
  return boxes.flatMap((box, i) => {
    const [before, gap] = [boxes[i - 1], plain.pass(box.textContent)];
    if (gap === undefined) plain.seek(box.textContent);
    const breaks = gap?.match(/\n/g)?.length ?? 0;
    return before && breaks > breaksBefore(box) ? [[before, box]] : [];
  });
}

/** How many `br` come between the text of a box and the box before it. */
function breaksBefore(box: Element): number {
  let count = leadingBreaks(box);
  for (let it = box.previousElementSibling; it?.textContent === ""; it = it.previousElementSibling)
    count += it.matches("br") ? 1 : it.querySelectorAll("br").length;
  return count;
}

function leadingBreaks(parent: Node): number {
  let count = 0;
  for (const child of parent.childNodes) {
    count += child instanceof HTMLBRElement ? 1 : leadingBreaks(child);
    if (child.textContent && !(child instanceof Comment)) break;
  }
  return count;
}

function isCodeBox(box: Element): box is HTMLElement {
  return (
    box instanceof HTMLSpanElement &&
    styleOf(box, new Map()).getPropertyValue("white-space-collapse") === "preserve"
  );
}

function hasTokens(box: HTMLElement): boolean {
  return box.childElementCount > 0 || hasWords(box);
}
