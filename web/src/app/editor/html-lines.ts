// Reads pasted HTML into flat lines. Only text, known styles and safe links get through.
import type { Mark, Node as EditorNode } from "prosemirror-model";
import { areLinesOfCode, keepWordsApart } from "./html-grids";
import { isItemMark, itemOf, labelOf, looseBoxOf, numbersOf, markOf } from "./html-items";
import { formulaText, type Script, scriptText } from "./html-scripts";
import {
  type ClassStyles,
  classStylesIn,
  fontOf,
  holdsVisible,
  inUnicode,
  isHidden,
  isInvisible,
  marksOf,
  partingOf,
  scriptOf,
  standApart,
  styleOf,
} from "./html-styles";
import { columnSpanOf, columnsMergedBefore } from "./html-tables";
import { Numbering } from "./numbering";
import { isNamedBlock, mayBeLine, PlainCopy, shownSpaces, wouldRunTogether } from "./plain-copy";
import {
  isList,
  type LineAttrs,
  lineAttrsFrom,
  type LineStyle,
  MAX_INDENT,
  PLAIN_LINE,
  schema,
  fileFromDom,
} from "./schema";

/** Parts the lines of code in a cell, which would otherwise read as one command. */
const CODE_BREAK = "⏎";
const PICTURES = /^(img|video|audio|canvas|iframe|object|embed)$/;
const OWN_LINE = "[data-lattice]";
const FORMULAS = ".katex, .mwe-math-element, mjx-container";
const EMOJI = /^(\p{Extended_Pictographic}|\p{Regional_Indicator})[^\p{L}\s]*$/u;
const BLOCKS = new Set(
  `address article aside blockquote caption center dd details div dl dt fieldset figcaption figure
  footer form h1 h2 h3 h4 h5 h6 header hr legend li main menu nav ol p pre section summary table tr ul`.split(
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
  blockquote: "quote",
  pre: "code",
};

interface Context {
  /** Of the lines here. An item gives its own to its first line, and these to the rest. */
  readonly attrs: LineAttrs;
  readonly marks: readonly Mark[];
  readonly font: string;
  readonly lists: number;
  /** How many elements around this indent its plain text. */
  readonly margins: number;
  readonly numbers?: ReadonlyMap<Element, number>;
  readonly keepSpaces: boolean;
  readonly isInvisible?: boolean;
  /** Whether this was copied from a message. The styles in other code only colour its syntax. */
  readonly isOwn?: boolean;
  /** A table's row is one line, whatever its cells hold. */
  readonly inCell: boolean;
  readonly parting?: ReturnType<typeof partingOf>;
}

export interface Pasted {
  readonly lines: EditorNode[];
  /** Whether there is more than the descriptions of pictures. */
  readonly hasText: boolean;
  readonly hasPictures: boolean;
  /** The conversation that its files were copied from. */
  readonly origin: string | undefined;
  /** The message there, or 0. */
  readonly message: number;
}

/** `text` is the plain text that was copied with it. */
export function readHtml(html: string, text = ""): Pasted {
  // A template keeps a fragment's spaces and stray rows, and neither loads nor runs anything.
  const page = new DOMParser().parseFromString(`<template>${html}`, "text/html");
  const root = page.querySelector("template")?.content ?? page.body;
  // Chromium and Safari write what the style sheets say into each outermost element.
  const lacksStyles = [...root.childNodes].some((it) =>
    it instanceof Element ? !it.matches("[style], meta, style, br") : isLaidOut(it),
  );
  const plain = new PlainCopy(lacksStyles && !root.querySelector(OWN_LINE) ? text : "");
  const reader = new Reader(classStylesIn(root), plain);
  const areLines = areLinesOfCode(root, text);
  if (!areLines && !lacksStyles) keepWordsApart(root, text);
  reader.children(root, {
    attrs: PLAIN_LINE,
    marks: [],
    font: "",
    lists: 0,
    margins: 0,
    keepSpaces: false,
    inCell: false,
    parting: areLines ? "line" : undefined,
  });
  reader.finish();
  return reader;
}

class Reader implements Pasted {
  readonly lines: EditorNode[] = [];
  hasText = false;
  hasPictures = false;
  origin: string | undefined;
  message = 0;
  private attrs = PLAIN_LINE;
  private content: EditorNode[] = [];
  /** Collapsed white space, which counts only if more text follows on the line. */
  private space: EditorNode | undefined;
  /** Whether it counts anyway, because what was copied is a piece of a line and ends there. */
  private edgeSpace = false;
  /** The white space that was collapsed since the last word or block, as the HTML has it. */
  private written = "";
  /** Whether an element that may be a line has begun or ended since the last word. */
  private atLineEdge = false;
  /** The neighbours that the last word and the next are in, if they are in two. */
  private seam: [Node, Node] | undefined;
  private hasBlocks = false;
  /** An item that has begun, and has no line yet. */
  private item: LineAttrs | undefined;
  /** Its number, if that is to be text. */
  private itemLabel: string | undefined;
  private readonly numbering = new Numbering();
  /** In a cell's code: whether a line has begun, and whether it has ended. */
  private cellCode: "none" | "open" | "ended" = "none";

  constructor(
    private readonly classStyles: ClassStyles,
    private readonly plain: PlainCopy,
  ) {}

  children(parent: Node, context: Context): void {
    const { parting } = context;
    let last: Node | undefined;
    let lastShown: Node | undefined;
    let lastFilled: Node | undefined;
    for (const child of parent.childNodes) {
      if (context.isInvisible && !holdsVisible(child)) continue;
      const continuesText = last instanceof Text && child instanceof Text;
      if (parting && parting !== "boxes" && !continuesText && !isLaidOut(child)) continue;
      if (parting && this.showsText(child)) {
        if (lastShown && !continuesText && this.areApart(lastShown, child, context))
          this.gap(context);
        lastShown = child;
      }
      last = child;
      if (!(child instanceof Comment) && child.textContent) {
        if (lastFilled) this.seam = [lastFilled, child];
        lastFilled = child;
      }
      if (parting) this.written = "";
      if (child instanceof Text) this.text(inUnicode(child.data, context.font), context, true);
      else if (child instanceof HTMLElement) this.element(child, context);
      else if (child instanceof MathMLElement) this.text(formulaText(child), context);
    }
  }

  finish(): void {
    if (this.space && this.edgeSpace) this.content.push(this.space);
    this.endLine();
  }

  private showsText(node: Node): boolean {
    if (node instanceof HTMLElement && isHidden(node, styleOf(node, this.classStyles)))
      return false;
    return isLaidOut(node) && !(node instanceof SVGElement) && Boolean(node.textContent?.trim());
  }

  private areApart(left: Node, right: Node, { parting }: Context): boolean {
    if (parting !== "boxes") return parting === "space";
    for (
      let between = left.nextSibling;
      between && between !== right;
      between = between.nextSibling
    )
      if (this.isSpacer(between)) return true;
    const [before, after] = [left, right].map((it) =>
      it instanceof HTMLElement ? styleOf(it, this.classStyles) : undefined,
    );
    if (before && after) return standApart(before, after);
    return before?.marginRight === "auto" || after?.marginLeft === "auto";
  }

  private isSpacer(node: Node): boolean {
    if (!(node instanceof HTMLElement)) return node instanceof SVGElement;
    const style = styleOf(node, this.classStyles);
    return !isHidden(node, style) && standApart(style, style);
  }

  /** With `evenEmpty`, ends a line that has no text too, and gives it those attributes. */
  private endLine(evenEmpty?: LineAttrs): void {
    if (this.content.length === 0 && evenEmpty) this.beginLine(evenEmpty);
    if (this.content.length > 0 || evenEmpty)
      this.lines.push(schema.nodes.line.create(this.attrs, this.content));
    this.content = [];
    this.space = undefined;
    this.edgeSpace = false;
    this.written = "";
    this.hasBlocks = true;
  }

  /** An item keeps its number only where counting would not give it. */
  private beginLine(attrs: LineAttrs): void {
    const { item } = this;
    const counts = item?.start === this.numbering.upcoming(item?.indent ?? 0);
    this.attrs = counts ? { ...item, start: null } : (item ?? attrs);
    if (item && this.itemLabel) {
      this.content.push(schema.text(`${this.itemLabel} `));
      this.space = undefined;
    }
    this.item = undefined;
    this.numbering.count(this.attrs);
  }

  private element(element: HTMLElement, outer: Context): void {
    const tag = element.localName;
    const style = styleOf(element, this.classStyles);
    if (isHidden(element, style) || isItemMark(element)) return;
    const context = contextOf(element, style, outer);
    // Libraries draw a formula with spans or a picture, and hide its MathML beside them.
    const formula = element.matches(FORMULAS) ? element.querySelector("math") : null;
    const script = scriptOf(element, style);
    const box = looseBoxOf(element);
    if (box) this.label(box, context);
    else if (formula) this.text(formulaText(formula), context);
    else if (script) this.script(element, context, script);
    else if (PICTURES.test(tag)) this.picture(element.getAttribute("alt") ?? "", context);
    else if (element.matches(`${OWN_LINE} .anchor`)) this.anchor(element, context);
    else if (element.matches(`${OWN_LINE} .file`)) this.file(element, context);
    else if (isGuardedSpace(element)) this.text(" ", context);
    else if (tag === "rt") this.text(`(${element.textContent})`, context);
    else if (tag === "br") this.lineBreak(element, context);
    else if (tag === "td" || tag === "th") this.cell(element, context, outer);
    else if (BLOCKS.has(tag) || style.display === "block" || outer.parting === "line")
      this.block(element, context, outer);
    else if (this.isBlockByClass(element, style, outer)) this.block(element, context, outer);
    else if (style.display === "table-cell") this.styledCell(element, context, outer);
    else this.inline(element, context, outer);
  }

  private isBlockByClass(
    element: HTMLElement,
    style: CSSStyleDeclaration,
    outer: Context,
  ): boolean {
    const isToldOtherwise = style.display !== "" || outer.keepSpaces || outer.parting;
    return this.plain.isGiven && !isToldOtherwise && isNamedBlock(element);
  }

  private inline(element: HTMLElement, context: Context, outer: Context): void {
    const hasEdges = !outer.parting && mayBeLine(element);
    this.atLineEdge ||= hasEdges;
    this.children(element, context);
    this.atLineEdge ||= hasEdges;
  }

  private styledCell(element: HTMLElement, context: Context, outer: Context): void {
    this.gap(outer);
    this.inline(element, context, outer);
    this.gap(outer);
  }

  private block(element: HTMLElement, context: Context, outer: Context): void {
    const own = element.matches(OWN_LINE) ? ownAttrsOf(element) : undefined;
    const position = outer.numbers?.get(element) ?? 1;
    const item = own ?? itemOf(element, outer.lists - 1, position);
    const label = labelOf(element, position);
    if (context.inCell) {
      this.breakInCell(context);
      this.label(label ?? (item && markOf(item)), context);
      this.children(element, context);
      this.breakInCell(context);
      return;
    }
    this.endLine();
    // An item that holds nothing but a list is still a line, unless it only serves to nest that list.
    if (item && this.item && own) this.endLine(this.item);
    if (item) [this.item, this.itemLabel] = [item, label];
    this.hasText ||= own !== undefined;
    const rest =
      item && (label !== undefined || isList(item.line))
        ? { ...PLAIN_LINE, indent: Math.min(item.indent + 1, MAX_INDENT) }
        : context.attrs;
    const keepSpaces = context.keepSpaces || own !== undefined;
    this.children(element, { ...context, attrs: rest, keepSpaces });
    this.endLine(item && this.item === item ? item : undefined);
  }

  private cell(cell: HTMLElement, context: Context, row: Context): void {
    // A table with one cell in a row, or with tables in it, only lays a page out.
    const merged = columnsMergedBefore(cell);
    if (cell.matches(":has(table)") || (cell.matches(":only-child") && merged === 0)) {
      this.block(cell, context, row);
      return;
    }
    const bars = (count: number) => {
      this.cellCode = "none";
      this.text(" | ".repeat(count), { ...row, keepSpaces: false });
    };
    bars(merged + (cell.previousElementSibling ? 1 : 0));
    this.written = "";
    this.children(cell, { ...context, inCell: true });
    bars(columnSpanOf(cell) - 1);
  }

  /** An item's number, bullet or box as text, where its line cannot show it. */
  private label(text: string | undefined, context: Context): void {
    if (!text) return;
    this.followBreaks(this.plain.passBreaks(), context);
    this.text(`${text} `, { ...context, keepSpaces: false });
  }

  private breakInCell(context: Context): void {
    this.gap(context);
    if (this.cellCode === "open") this.cellCode = "ended";
  }

  private lineBreak(element: HTMLElement, context: Context): void {
    if (context.inCell) this.breakInCell(context);
    // Browsers end a selection that takes in the end of a line with this one.
    else if (!element.matches(".Apple-interchange-newline")) this.endLine(context.attrs);
  }

  private script(element: HTMLElement, context: Context, script: Script): void {
    const inner = new Reader(this.classStyles, this.plain);
    inner.children(element, context);
    inner.finish();
    const pieces = inner.lines.flatMap((line) => line.children);
    const text = pieces.map((piece) => piece.textContent).join("");
    this.text(scriptText(text, script, element), {
      ...context,
      marks: pieces[0]?.marks ?? context.marks,
    });
  }

  private picture(description: string, context: Context): void {
    const isEmoji = EMOJI.test(description);
    const { hasText } = this;
    this.plain.pass(description);
    this.text(description, context);
    this.hasText = hasText || isEmoji;
    this.hasPictures ||= !isEmoji;
  }

  private anchor({ dataset: { reply = "" } }: HTMLElement, context: Context): void {
    this.add(schema.nodes.anchor.create({ reply }, null, context.marks), context);
  }

  private file(element: HTMLElement, context: Context): void {
    const attrs = fileFromDom(element);
    this.origin = element.dataset.conversation;
    this.message = Number(element.dataset.message ?? 0);
    if (attrs) this.add(schema.nodes.file.create(attrs, null, context.marks), context);
  }

  /** `isCopied` says that it is the page's own text, which the plain text has too. */
  private text(text: string, context: Context, isCopied = false): void {
    const marks = context.attrs.line === "code" && !context.isOwn ? [] : context.marks;
    const parts = text.split(context.keepSpaces ? /(\r\n?|\n)/ : /([ \t\r\n\f]+)/);
    const isOneLine = !/[\r\n]/.test(text);
    parts.forEach((part, i) => {
      if (i % 2 === 0) {
        if (!part) return;
        const startsNode = i === (parts[0] ? 0 : 2);
        const spaces = isCopied ? this.followPlain(part, startsNode, context) : "";
        this.add(schema.text(spaces + part, marks), context);
      } else if (!context.keepSpaces) {
        this.written += part;
        this.gap(context, isOneLine);
      } else if (context.inCell) this.breakInCell(context);
      else this.endLine(context.attrs);
    });
    this.hasText ||= text.trim() !== "";
  }

  /** Ends the line before these words if a style sheet did. Returns the spaces that one kept there. */
  private followPlain(words: string, startsNode: boolean, context: Context): string {
    const { written } = this;
    const shown = this.plain.pass(words);
    if (shown === undefined) this.plain.seek(words);
    if (shown === undefined || (startsNode && context.parting)) return "";
    this.followBreaks(shown, context);
    if (written === " " && (shown === " " || this.content.length > 0)) return "";
    const spaces = shownSpaces(written, shown, context.margins);
    if (spaces && spaces === shown) this.space = undefined;
    return spaces;
  }

  /**
   * The plain text has breaks around each box of a row too, so the HTML must give a reason for them.
   * Without one, a blank at least keeps words apart.
   */
  private followBreaks(shown: string, context: Context): void {
    if (this.content.length === 0 || !shown.includes("\n")) return;
    const { attrs, inCell, marks } = context;
    const isCode = attrs.line === "code" || schema.marks.code.isInSet(marks) !== undefined;
    const hasReason = this.atLineEdge || this.written.includes("\n");
    if (hasReason && !inCell) {
      for (const blank of shown) if (blank === "\n") this.endLine(attrs);
    } else if (this.seam && wouldRunTogether(...this.seam, isCode)) this.gap(context);
  }

  /** A line break in the source is only its layout, so it never counts at an edge. */
  private gap({ marks }: Context, countsAtEdge = false): void {
    this.space ??= schema.text(" ", marks);
    this.edgeSpace ||= countsAtEdge && !this.hasBlocks;
  }

  private add(node: EditorNode, { attrs, inCell }: Context): void {
    const isCellCode = inCell && attrs.line === "code";
    if (this.content.length === 0) this.beginLine(attrs);
    else if (this.cellCode === "ended") this.content.push(schema.text(` ${CODE_BREAK}`));
    this.cellCode = isCellCode ? "open" : "none";
    if (this.space && (this.content.length > 0 || this.edgeSpace)) this.content.push(this.space);
    this.space = undefined;
    this.edgeSpace = false;
    this.written = "";
    this.atLineEdge = false;
    this.seam = undefined;
    this.content.push(node);
  }
}

function contextOf(element: HTMLElement, style: CSSStyleDeclaration, outer: Context): Context {
  const tag = element.localName;
  // Word for the web writes a heading as a paragraph with a role.
  const line = TAG_LINES[element.role === "heading" ? `h${element.ariaLevel ?? 2}` : tag];
  const spaces = style.getPropertyValue("white-space-collapse");
  const isListElement = /^(ul|ol|menu)$/.test(tag);
  const marks = marksOf(element, style, outer.marks);
  return {
    attrs: line ? { ...PLAIN_LINE, line, indent: outer.attrs.indent } : outer.attrs,
    marks,
    font: fontOf(element, style) ?? outer.font,
    lists: outer.lists + (isListElement ? 1 : 0),
    margins: outer.margins + (isListElement || /^(blockquote|dd)$/.test(tag) ? 1 : 0),
    numbers: isListElement ? numbersOf(element) : outer.numbers,
    keepSpaces: tag === "pre" || (spaces ? spaces !== "collapse" : outer.keepSpaces),
    isInvisible: isInvisible(style, outer.isInvisible),
    inCell: outer.inCell,
    isOwn: outer.isOwn === true || element.matches(OWN_LINE),
    parting: partingOf(style, (line ?? outer.attrs.line) === "code", marks),
  };
}

/** A flex or grid element ignores the white space between its children. */
function isLaidOut(child: Node): boolean {
  return child instanceof Element || (child instanceof Text && child.data.trim() !== "");
}

/** Browsers copy a space that might collapse as a no-break space in a span of its own. */
function isGuardedSpace(element: HTMLElement): boolean {
  const isBare = element.matches("span:not([class], [style]), .Apple-converted-space");
  return isBare && element.childElementCount === 0 && element.textContent === "\u00a0";
}

/** Of a line that was copied from a message. */
function ownAttrsOf({
  dataset: { line = "", indent = "", start = "", checked },
}: HTMLElement): LineAttrs {
  return lineAttrsFrom(
    new Map(Object.entries({ line, indent, start, checked: checked === "true" ? "1" : "" })),
  );
}
