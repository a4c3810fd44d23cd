// The ways in which pages and word processors write an item of a list.
import { styleOf } from "./html-styles";
import { type LineAttrs, MAX_INDENT, PLAIN_LINE, startFrom } from "./schema";

const BOX = "input[type=checkbox], [role=checkbox]";
const TICKED = "[checked], [aria-checked=true]";
const PLAIN_NUMBER = /^\(?(\d{1,9})[.)]?$/;
const TYPES = new Map(
  Object.entries({
    1: "decimal",
    a: "lower-alpha",
    A: "upper-alpha",
    i: "lower-roman",
    I: "upper-roman",
  }),
);
const MAX_ROMAN = 3999;
// prettier-ignore
const NUMERALS = { m: 1000, cm: 900, d: 500, cd: 400, c: 100, xc: 90, l: 50, xl: 40, x: 10, ix: 9, v: 5, iv: 4, i: 1 };

const boxText = (checked: boolean) => (checked ? "☑" : "☐");

/** An item's attributes. Its `start` is the number that its source showed. */
export function itemOf(
  element: HTMLElement,
  depth: number,
  position: number,
): LineAttrs | undefined {
  const item = wordItemOf(element) ?? (isItem(element) && htmlItemOf(element, depth, position));
  return item ? { ...item, indent: Math.min(Math.max(item.indent, 0), MAX_INDENT) } : undefined;
}

/** Whether this only draws an item's bullet, number or box. */
export function isItemMark(element: HTMLElement): boolean {
  return (
    (isWordMark(element) && element.closest("p, li") !== null) ||
    element.matches(
      "[data-lattice] > .tick-box, li[role=checkbox] > img:first-child, li [role=checkbox]:empty",
    )
  );
}

/** What a line with these attributes would show before its text. */
export function markOf({ line, checked, start }: LineAttrs): string | undefined {
  if (line === "check") return boxText(checked);
  if (line === "number") return `${start ?? 1}.`;
  return line === "bullet" ? "•" : undefined;
}

/** A box that belongs to no item, as text. */
export function looseBoxOf(element: HTMLElement): string | undefined {
  const isLoose = element.matches(BOX) && element.textContent === "" && !element.closest("li");
  return isLoose ? boxText(element.matches(TICKED)) : undefined;
}

/** A number that a list here cannot show, such as `4.2`, `c)` or `iv.`. It stays as text. */
export function labelOf(element: HTMLElement, position: number): string | undefined {
  if (element.localName === "li") return boxOf(element) ? undefined : letterOf(element, position);
  const mark = wordLevelOf(element) ? wordMarkOf(element) : "";
  return /\d|^\(?\p{L}+[.)]$/u.test(mark) && !PLAIN_NUMBER.test(mark) ? mark : undefined;
}

/** As a browser shows the number of an item that has letters or Roman numerals. */
function letterOf(item: HTMLElement, number: number): string | undefined {
  const style = listStyleOf(item) || listStyleOf(item.parentElement?.closest("ol, ul, menu"));
  const [, size, kind] = /^(lower|upper)-(alpha|latin|roman)$/.exec(style) ?? [];
  if (!kind || number < 1 || (kind === "roman" && number > MAX_ROMAN)) return undefined;
  const label = kind === "roman" ? roman(number) : alphabetic(number);
  return `${size === "upper" ? label.toUpperCase() : label}.`;
}

function listStyleOf(element: HTMLElement | null | undefined): string {
  if (!element) return "";
  const type = TYPES.get(element.getAttribute("type") ?? "") ?? "";
  return styleOf(element, new Map()).listStyleType || type;
}

function alphabetic(number: number): string {
  const letter = String.fromCharCode("a".charCodeAt(0) + ((number - 1) % 26));
  return number > 0 ? alphabetic(Math.floor((number - 1) / 26)) + letter : "";
}

function roman(number: number): string {
  const numeral = Object.entries(NUMERALS).find(([, value]) => value <= number);
  return numeral ? numeral[0] + roman(number - numeral[1]) : "";
}

/** The number of each item of a list, as a browser counts. */
export function numbersOf(list: HTMLElement): Map<Element, number> {
  const items = [...list.children].filter((child) => child.localName === "li");
  const step = list.hasAttribute("reversed") ? -1 : 1;
  let next = startFrom(list.getAttribute("start")) ?? (step < 0 ? items.length : 1);
  return new Map(
    items.map((item) => {
      const number = startFrom(item.getAttribute("value")) ?? next;
      next = Math.max(number + step, 0);
      return [item, number];
    }),
  );
}

function isItem(element: HTMLElement): boolean {
  return element.localName === "li" || (element.role === "checkbox" && element.textContent !== "");
}

function boxOf(item: HTMLElement): Element | undefined {
  return [item, ...item.querySelectorAll(BOX)].find(
    (it) => it.matches(BOX) && (it === item || it.closest("li") === item),
  );
}

function htmlItemOf(item: HTMLElement, depth: number, number: number): LineAttrs {
  // Google Docs and Word for the web write nested items flat, and say how deep each is.
  const level = Number(item.ariaLevel ?? item.dataset.ariaLevel);
  const indent = Number.isInteger(level) && level > 0 ? level - 1 : depth;
  const box = boxOf(item);
  if (box) {
    const picture = item.querySelector(":scope > img")?.getAttribute("alt");
    const checked = box.matches(TICKED) || picture === "checked";
    return { ...PLAIN_LINE, line: "check", indent, checked };
  }
  if (letterOf(item, number)) return { ...PLAIN_LINE, indent };
  return item.parentElement?.closest("ol, ul, menu")?.localName === "ol"
    ? { ...PLAIN_LINE, line: "number", indent, start: number }
    : { ...PLAIN_LINE, line: "bullet", indent };
}

const isWordMark = (element: Element) =>
  /mso-list:\s*ignore/i.test(element.getAttribute("style") ?? "");

function wordLevelOf(element: HTMLElement): string | undefined {
  const style = element.localName === "p" ? element.getAttribute("style") : "";
  return /mso-list:\s*l\d+\s+level(\d+)/i.exec(style ?? "")?.[1];
}

function wordMarkOf(element: HTMLElement): string {
  return [...element.querySelectorAll("span")].find(isWordMark)?.textContent.trim() ?? "";
}

/** Word writes an item as a paragraph, whose bullet or number is text in a span of its own. */
function wordItemOf(element: HTMLElement): LineAttrs | undefined {
  const level = wordLevelOf(element);
  if (!level) return undefined;
  const item = { ...PLAIN_LINE, indent: Number(level) - 1 };
  if (labelOf(element, 0)) return item;
  const start = startFrom(PLAIN_NUMBER.exec(wordMarkOf(element))?.[1]);
  return { ...item, line: start === null ? "bullet" : "number", start };
}
