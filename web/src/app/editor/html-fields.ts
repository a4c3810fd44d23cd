// Chromium copies what a field shows only as plain text. The HTML has its first value, or none.
import { PlainCopy } from "./plain-copy";

const FIELDS =
  "textarea, select, svg:has(text), input:not([type=checkbox], [type=radio], [type=hidden])";
const WITHOUT_WORDS = "svg, style, script, title, template";

/** Puts their words in the place of fields and drawings, if the two forms differ in nothing else. */
export function fillFields(root: ParentNode, text: string): void {
  if (!root.querySelector(FIELDS)) return;
  const parts = partsOf(root);
  if (parts.every((it) => it instanceof Element)) return;
  const plain = new PlainCopy(text);
  const values: [Element, string][] = [];
  let fields: Element[] = [];
  for (const part of parts) {
    if (typeof part !== "string") {
      if (part.matches(FIELDS)) fields.push(part);
      else if (fields.length > 0) return;
      else plain.pass(part.getAttribute("alt") ?? "");
      continue;
    }
    if (fields.length > 0) values.push(...shareOut(plain.passUntilLine(part), fields));
    fields = [];
    if (plain.pass(part) === undefined) return;
  }
  const rest = plain.passRest();
  if (fields.length === 0 && rest.trim()) return;
  for (const [field, value] of [...values, ...shareOut(rest, fields)]) fill(field, value);
}

/** The words, fields and described pictures, in order. */
function partsOf(parent: Node): (string | Element)[] {
  return [...parent.childNodes].flatMap((child): (string | Element)[] => {
    if (child instanceof Text) return child.data.match(/\S+/g) ?? [];
    if (!(child instanceof Element)) return [];
    if (child.matches(`${FIELDS}, img[alt]:not([alt=""])`)) return [child];
    return child.matches(WITHOUT_WORDS) ? [] : partsOf(child);
  });
}

/** Fields with no words between them have a line each. If one has not, it is unknown which. */
function shareOut(shown: string, fields: readonly Element[]): [Element, string][] {
  const lines = shown.split("\n").filter((it) => it.trim());
  const values = fields.length === 1 ? [shown.replace(/^\s*\n/, "").trimEnd()] : lines;
  const isUnclear = fields.length > 1 && fields.some((it) => it.matches("textarea, svg"));
  if (isUnclear || values.length !== fields.length) return [];
  return fields.map((field, i) => [field, values[i] ?? ""]);
}

function fill(field: Element, value: string): void {
  const isHint = value === field.getAttribute("placeholder");
  if (!value || isHint || field.matches("[type=password], [hidden], :has(defs text, symbol text)"))
    return;
  const isArea = field.matches("textarea");
  const words = field.ownerDocument.createElement(isArea ? "div" : "span");
  const spaces = isArea ? "pre-wrap" : "normal";
  words.setAttribute("style", `${field.getAttribute("style") ?? ""};white-space:${spaces}`);
  const before = /\s$/.test(field.previousSibling?.textContent ?? "") ? "" : " ";
  const after = /^[,.:;!?)]?\s/.test(field.nextSibling?.textContent ?? "") ? "" : " ";
  words.textContent = isArea ? value : before + value + after;
  field.replaceWith(words);
}
