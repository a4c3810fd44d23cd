// What an element's tag and style say about its text.
import { codePoint } from "dingbat-to-unicode";
import type { Mark } from "prosemirror-model";
import type { Script } from "./html-scripts";
import { isSafeLink } from "./links";
import { mentionOf, schema, type TextStyle } from "./schema";

const TAG_STYLES: Readonly<Record<string, TextStyle>> = {
  b: "bold",
  strong: "bold",
  th: "bold",
  i: "italic",
  em: "italic",
  u: "underline",
  s: "strike",
  del: "strike",
  strike: "strike",
  code: "code",
  kbd: "code",
  tt: "code",
};

const CLASS_PROPERTIES = ["font-family", "font-weight", "font-style", "text-decoration-line"];

const UNSEEN =
  "script, style, head, title, meta, template, noscript, input:not([type=checkbox]), select, rp, [hidden]," +
  " dialog:not([open]), details:not([open]) > :not(summary)";

/** The declarations that style text, by the name of their class. */
export type ClassStyles = ReadonlyMap<string, string>;

/** Excel styles its cells by class. */
export function classStylesIn(root: ParentNode): ClassStyles {
  const sheet = new CSSStyleSheet();
  sheet.replaceSync([...root.querySelectorAll("style")].map((it) => it.textContent).join("\n"));
  return new Map(
    [...sheet.cssRules]
      .filter((rule) => rule instanceof CSSStyleRule)
      .filter(({ selectorText }) => /^\.[\w-]+$/.test(selectorText))
      .map(({ selectorText, style }) => [
        selectorText.slice(1),
        CLASS_PROPERTIES.map((name) => `${name}:${style.getPropertyValue(name)};`).join(""),
      ]),
  );
}

/** The Content-Security-Policy keeps the parser from reading style attributes; this is allowed. */
export function styleOf(element: HTMLElement, classStyles: ClassStyles): CSSStyleDeclaration {
  const { style } = document.createElement("span");
  const byClass = Array.from(element.classList, (name) => classStyles.get(name) ?? "");
  style.cssText = byClass.join("") + (element.getAttribute("style") ?? "");
  return style;
}

/** Whether whoever copied this could not see it. */
export function isHidden(element: HTMLElement, style: CSSStyleDeclaration): boolean {
  const isNil = (value: string) => parseFloat(value) === 0;
  const isSpeck = [style.width, style.height, style.maxHeight].some((it) => /^[01]px$/.test(it));
  const isClipped =
    (style.overflow === "hidden" && isSpeck) ||
    (style.position === "absolute" && [style.left, style.top].some((it) => parseFloat(it) <= -999));
  // Mail sets a size of 0 on a block to close its gaps, and gives the children their own.
  const isTiny = isNil(style.fontSize) && !element.querySelector("[style*=font]");
  return (
    element.matches(UNSEEN) ||
    style.display === "none" ||
    (isInvisible(style) && !holdsVisible(element)) ||
    /mso-hide:\s*all/i.test(element.getAttribute("style") ?? "") ||
    isNil(style.opacity) ||
    (style.color === "transparent" && !style.backgroundClip.includes("text")) ||
    isClipped ||
    isTiny
  );
}

/** Unlike the other ways to hide an element, this one can be undone for a part of it. */
export function isInvisible({ visibility }: CSSStyleDeclaration, isInherited = false): boolean {
  return /^(hidden|collapse)$/.test(visibility) || (isInherited && visibility !== "visible");
}

/** Whether it, or something in it, is shown even inside an invisible element. */
export function holdsVisible(node: Node): boolean {
  if (!(node instanceof HTMLElement)) return false;
  return styleOf(node, new Map()).visibility === "visible" || [...node.children].some(holdsVisible);
}

/**
 * What parts the children of a flex or grid element. Those of a row touch, unless it or their own
 * boxes keep them apart. In code, a row's children are its tokens.
 */
export function partingOf(
  style: CSSStyleDeclaration,
  isCodeLine: boolean,
  marks: readonly Mark[],
): "line" | "space" | "boxes" | undefined {
  const { display, flexDirection, justifyContent } = style;
  const [isFlex, isGrid] = [display.endsWith("flex"), display.endsWith("grid")];
  const isColumn = isFlex && flexDirection.startsWith("column");
  if (isCodeLine) return isColumn || isGrid ? "line" : undefined;
  if (isColumn && !display.startsWith("inline")) return "line";
  if (isColumn || isGrid) return "space";
  if (!isFlex || schema.marks.code.isInSet(marks)) return undefined;
  // A shorthand that holds a variable leaves its parts empty.
  return takesRoom(style.columnGap || style.gap) || justifyContent.startsWith("space-")
    ? "space"
    : "boxes";
}

/** Whether two neighbours in a flex row have room between them, or are sized as columns. */
export function standApart(left: CSSStyleDeclaration, right: CSSStyleDeclaration): boolean {
  const between = [
    left.paddingRight,
    left.marginRight,
    right.marginLeft,
    right.paddingLeft,
    left.paddingInlineEnd,
    left.marginInlineEnd,
    right.marginInlineStart,
    right.paddingInlineStart,
  ];
  const sizes = [left, right].flatMap((it) => [it.width, it.minWidth, it.flexBasis, it.flexGrow]);
  return [...between, ...sizes].some(takesRoom) || between.includes("auto");
}

function takesRoom(length: string): boolean {
  return parseFloat(length) > 0 || length.includes("(");
}

/** The first choice of font, if the element names one. */
export function fontOf(element: HTMLElement, style: CSSStyleDeclaration): string | undefined {
  const [first = ""] = (style.fontFamily || (element.getAttribute("face") ?? "")).split(",");
  return first && first !== "inherit" ? first.replaceAll(/["']/g, "").trim() : undefined;
}

/** Symbol and Wingdings draw other signs for Latin letters, or for those from U+F020 on. */
export function inUnicode(text: string, font: string): string {
  if (!codePoint(font, "a".charCodeAt(0))) return text;
  return text.replace(/[!-~¡-ÿ\uf020-\uf0ff]/g, (char) => {
    const sign = codePoint(font, char.charCodeAt(0) & 0xff)?.string ?? char;
    // The micro sign, as keyboards type it.
    return sign === "\u03bc" ? "\u00b5" : sign;
  });
}

export function scriptOf(
  { localName }: HTMLElement,
  { verticalAlign }: CSSStyleDeclaration,
): Script | undefined {
  if (localName === "sup" || verticalAlign === "super") return "^";
  return localName === "sub" || verticalAlign === "sub" ? "_" : undefined;
}

export function marksOf(
  element: HTMLElement,
  style: CSSStyleDeclaration,
  outer: readonly Mark[],
): readonly Mark[] {
  let marks = mentionOf(element.getAttribute("data-mention") ?? "")?.addToSet(outer) ?? outer;
  const add = (name: TextStyle) => (marks = schema.marks[name].create().addToSet(marks));
  const tagStyle = TAG_STYLES[element.localName];
  if (tagStyle) add(tagStyle);
  const { fontWeight, fontStyle, textDecorationLine } = style;
  if (/^(bold|[6-9]00)/.test(fontWeight)) add("bold");
  // Google Docs wraps a whole selection in <b style="font-weight: normal">.
  if (/^(normal|[1-4]00)/.test(fontWeight)) marks = schema.marks.bold.removeFromSet(marks);
  if (fontStyle === "italic") add("italic");
  if (textDecorationLine.includes("line-through")) add("strike");
  if (textDecorationLine.includes("underline") && !element.closest("a")) add("underline");
  const href = element.localName === "a" ? element.getAttribute("href") : null;
  return href && isSafeLink(href) ? schema.marks.link.create({ href }).addToSet(marks) : marks;
}
