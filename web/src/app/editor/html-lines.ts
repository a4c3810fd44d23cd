// Reads pasted HTML into flat lines. Only text, known styles and safe links get through.
import type { Mark, Node as EditorNode } from "prosemirror-model";
import { isSafeLink } from "./links";
import {
  LINE_STYLES,
  type LineAttrs,
  type LineStyle,
  MAX_INDENT,
  PLAIN_LINE,
  schema,
  type TextStyle,
} from "./schema";

const IGNORED = /^(script|style|head|title|meta|template|noscript|iframe|object|svg|input|select)$/;
const BLOCKS = new Set(
  `address article aside blockquote caption center dd details div dl dt fieldset figcaption figure
  footer form h1 h2 h3 h4 h5 h6 header hr legend li main nav ol p pre section summary table tr ul`.split(
    /\s+/,
  ),
);

const TAG_LINES: Readonly<Record<string, LineStyle>> = {
  h1: "h1",
  h2: "h2",
  h3: "h3",
  h4: "h3",
  h5: "h3",
  h6: "h3",
  ul: "bullet",
  ol: "number",
  blockquote: "quote",
  pre: "code",
};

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

interface Context {
  readonly attrs: LineAttrs;
  readonly marks: readonly Mark[];
  readonly lists: number;
  readonly keepSpaces: boolean;
}

export function linesFromHtml(root: Node, keepSpaces: boolean): EditorNode[] {
  const reader = new Reader();
  reader.children(root, { attrs: PLAIN_LINE, marks: [], lists: 0, keepSpaces });
  reader.endLine();
  return reader.lines;
}

class Reader {
  readonly lines: EditorNode[] = [];
  private attrs = PLAIN_LINE;
  private content: EditorNode[] = [];
  /** Collapsed white space, which counts only if more text follows on the line. */
  private space: EditorNode | undefined;

  children(parent: Node, context: Context): void {
    for (const child of parent.childNodes) {
      if (child instanceof Text) this.text(child.data, context);
      else if (child instanceof HTMLElement) this.element(child, context);
    }
  }

  /** With `evenEmpty`, ends a line that has no text too, and gives it those attributes. */
  endLine(evenEmpty?: LineAttrs): void {
    const attrs = this.content.length > 0 ? this.attrs : evenEmpty;
    if (attrs) this.lines.push(schema.nodes.line.create(attrs, this.content));
    this.content = [];
    this.space = undefined;
  }

  private element(element: HTMLElement, outer: Context): void {
    const tag = element.localName;
    if (IGNORED.test(tag)) return;
    const context = contextOf(element, outer);
    // Word processors put a paragraph in every cell, and a row should still be one line.
    const isBlock =
      (BLOCKS.has(tag) || element.style.display === "block") &&
      !element.matches(":is(td, th) > :is(p, div):only-child");
    if (isBlock) this.endLine();
    if (tag === "br") this.endLine(context.attrs);
    if (tag === "img") this.text(element.getAttribute("alt") ?? "", context);
    if (/^t[dh]$/.test(tag) && element.previousElementSibling) this.text(" | ", outer);
    this.children(element, context);
    const isOwnEmptyLine = element.classList.contains("line") && element.textContent === "";
    if (isBlock) this.endLine(isOwnEmptyLine ? context.attrs : undefined);
  }

  private text(text: string, context: Context): void {
    if (context.keepSpaces) {
      text.split(/\r\n?|\n/).forEach((part, i) => {
        if (i > 0) this.endLine(context.attrs);
        this.add(part, context);
      });
      return;
    }
    text.split(/[ \t\r\n\f]+/).forEach((word, i) => {
      if (i > 0 && this.content.length > 0) this.space ??= schema.text(" ", context.marks);
      this.add(word, context);
    });
  }

  private add(text: string, { attrs, marks }: Context): void {
    if (text === "") return;
    if (this.content.length === 0) this.attrs = attrs;
    if (this.space) this.content.push(this.space);
    this.space = undefined;
    this.content.push(schema.text(text, attrs.line === "code" ? [] : marks));
  }
}

function contextOf(element: HTMLElement, outer: Context): Context {
  const tag = element.localName;
  const lists = outer.lists + (tag === "ul" || tag === "ol" ? 1 : 0);
  // The Content-Security-Policy keeps the parser from reading style attributes; this is allowed.
  element.style.cssText = element.getAttribute("style") ?? "";
  return {
    lists,
    attrs: lineAttrsOf(element, outer.attrs, lists),
    marks: marksOf(element, outer.marks),
    keepSpaces: outer.keepSpaces || tag === "pre" || /^(pre|break)/.test(element.style.whiteSpace),
  };
}

function lineAttrsOf(element: HTMLElement, outer: LineAttrs, lists: number): LineAttrs {
  const { dataset, localName } = element;
  const box = element.querySelector(
    ":scope:is(li) > [type=checkbox], :scope:is(li) > p > [type=checkbox]",
  );
  if (box || element.role === "checkbox") {
    const checked = box?.hasAttribute("checked") ?? element.ariaChecked === "true";
    return { ...outer, line: "check", checked };
  }
  const line = LINE_STYLES.find((style) => style === dataset.line) ?? TAG_LINES[localName];
  const indent = Math.trunc(Number(dataset.indent)) || lists - 1;
  if (!line && !dataset.indent) return outer;
  return {
    line: line ?? "",
    indent: Math.min(Math.max(indent, 0), MAX_INDENT),
    checked: dataset.checked === "true",
    continues: false,
  };
}

function marksOf(element: HTMLElement, outer: readonly Mark[]): readonly Mark[] {
  let marks = outer;
  const add = (name: TextStyle) => (marks = schema.marks[name].create().addToSet(marks));
  const tagStyle = TAG_STYLES[element.localName];
  if (tagStyle) add(tagStyle);
  const { fontWeight, fontStyle, textDecorationLine } = element.style;
  if (/^(bold|[6-9]00)/.test(fontWeight)) add("bold");
  // Google Docs wraps a whole selection in <b style="font-weight: normal">.
  if (/^(normal|[1-4]00)/.test(fontWeight)) marks = schema.marks.bold.removeFromSet(marks);
  if (fontStyle === "italic") add("italic");
  if (textDecorationLine.includes("line-through")) add("strike");
  if (textDecorationLine.includes("underline") && !element.closest("a")) add("underline");
  const href = element.localName === "a" ? element.getAttribute("href") : null;
  return href && isSafeLink(href) ? schema.marks.link.create({ href }).addToSet(marks) : marks;
}
