// Chromium leaves out a grid or flex element that holds the whole selection, and copies only its boxes.
import { styleOf } from "./html-styles";
import { mayBeLine, PlainCopy } from "./plain-copy";

/** The blank between two tokens belongs to one of them. */
const BLANK_AT_BREAK = /\S \r?\n|\n \S/;

/**
 * Whether the outermost elements are the lines of some code. The plain text has a break between
 * the tokens of a row too, so only what the boxes hold tells a column from a row.
 */
export function areLinesOfCode(root: ParentNode, text: string): boolean {
  const boxes = [...root.children].filter((it) => it.textContent !== "");
  if (boxes.length < 2 || !boxes.every(isCodeBox)) return false;
  const plain = new PlainCopy(text);
  const [, ...gaps] = boxes.map((box) => plain.pass(box.textContent));
  if (!gaps.every((gap) => gap?.includes("\n"))) return false;
  const halfAre = (test: (box: HTMLElement) => boolean) =>
    2 * boxes.filter(test).length >= boxes.length;
  return halfAre(mayBeLine) || (halfAre(hasTokens) && !BLANK_AT_BREAK.test(text));
}

function isCodeBox(box: Element): box is HTMLElement {
  return (
    box instanceof HTMLSpanElement &&
    styleOf(box, new Map()).getPropertyValue("white-space-collapse") === "preserve"
  );
}

function hasTokens(box: HTMLElement): boolean {
  return box.childElementCount > 0 || /\S\s+\S/.test(box.textContent);
}
