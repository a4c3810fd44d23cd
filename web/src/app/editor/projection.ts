import type { Node } from "prosemirror-model";
import { ANCHOR_MARKER, Item, LINE_MARKER, type Message, NO_ATTRIBUTES } from "../../client";
import { type LineAttrs, lineAttrsFrom, marksFrom, schema } from "./schema";

/** A browser lays a paragraph out whole for each keystroke, so longer lines are shown in parts. */
const LONG_LINE_ITEMS = 8000;
const SEGMENT_ITEMS = { least: 500, usual: 2000 };

/** An item that an editor shows but that is not in the message. */
export function isPhantom(item: Item): boolean {
  return item.chunk === undefined;
}

/**
 * The items that an editor shows, and their ProseMirror positions. It may lag behind the message.
 *
 * Every line starts with a marker here. Where the message has none, at its very start and between
 * the segments of a long line, the marker is a phantom.
 */
export class Projection {
  private shown: Item[] = [];
  /** The position after each item; made when first needed. */
  private ends: Int32Array | undefined;
  /** The spaces that end segments. They keep doing so, which keeps the text from jumping. */
  private readonly breaks = new WeakSet<Item>();

  constructor(
    private readonly message: Message,
    private readonly showAuthors: boolean,
  ) {}

  get items(): readonly Item[] {
    return this.shown;
  }

  /** Catches up with the message, and returns its lines. */
  rebuild(): Node[] {
    const items = this.message.items.slice();
    if (items[0]?.char !== LINE_MARKER) items.unshift(phantomMarker());
    const parts: Item[][] = [];
    const lines: Node[] = [];
    for (let start = 0, end = 1; start < items.length; start = end++) {
      while (end < items.length && items[end]?.char !== LINE_MARKER) end++;
      const attrs = lineAttrsFrom(items[start]?.attributes ?? NO_ATTRIBUTES);
      this.segments(items.slice(start, end)).forEach((segment, i) => {
        parts.push(segment);
        lines.push(this.lineNode(segment, i === 0 ? attrs : { ...attrs, continues: true }));
      });
    }
    this.shown = [];
    for (const part of parts) for (const item of part) this.shown.push(item);
    this.ends = undefined;
    return lines;
  }

  /** Follows a change that was made in the editor. */
  splice(from: number, to: number, items: readonly Item[]): void {
    this.shown = this.shown.slice(0, from).concat(items, this.shown.slice(to));
    this.ends = undefined;
  }

  /** The number of items that end at or before a position. */
  indexAt(position: number): number {
    const ends = this.positions();
    let low = 0;
    for (let high = ends.length; low < high;) {
      const middle = (low + high) >> 1;
      if ((ends[middle] ?? 0) <= position) low = middle + 1;
      else high = middle;
    }
    return low;
  }

  /** The message's own item that is nearest on the left of an index. */
  leftOf(index: number): Item | undefined {
    for (let i = index - 1; i >= 0; i--) {
      const item = this.shown[i];
      if (item && !isPhantom(item)) return item;
    }
    return undefined;
  }

  itemBefore(position: number): Item | undefined {
    return this.leftOf(this.indexAt(position));
  }

  /** Where a caret that stood after this item belongs. The projection must be up to date. */
  positionAfter(item: Item | undefined): number {
    const live = this.message.items.liveAtOrBefore(item);
    let index = live ? this.shown.indexOf(live) : 0;
    const next = this.shown[index + 1];
    if (next && isPhantom(next)) index++;
    return this.positions()[index] ?? 1;
  }

  private positions(): Int32Array {
    if (this.ends) return this.ends;
    const ends = new Int32Array(this.shown.length);
    let position = -1;
    this.shown.forEach(({ char }, i) => {
      // A marker stands for the end of one line and the start of the next.
      position += char === LINE_MARKER ? 2 : char.length;
      ends[i] = position;
    });
    return (this.ends = ends);
  }

  private segments(line: Item[]): Item[][] {
    if (line.length <= LONG_LINE_ITEMS) return [line];
    let segment: Item[] = [];
    const segments = [segment];
    for (const item of line) {
      const length = segment.push(item);
      if (length < SEGMENT_ITEMS.least || (item.char !== " " && item.char !== "。")) continue;
      if (length < SEGMENT_ITEMS.usual && !this.breaks.has(item)) continue;
      this.breaks.add(item);
      segment = [phantomMarker()];
      segments.push(segment);
    }
    return segments;
  }

  private lineNode(line: readonly Item[], attrs: LineAttrs): Node {
    const content: Node[] = [];
    let first: Item | undefined;
    let text = "";
    const endSpan = () => {
      if (first) content.push(this.inlineNode(first, text));
      first = undefined;
      text = "";
    };
    for (const item of line) {
      if (item.char === LINE_MARKER) continue;
      const differs =
        item.attributes !== first?.attributes || (this.showAuthors && item.author !== first.author);
      if (differs || item.char === ANCHOR_MARKER) endSpan();
      first ??= item;
      text += item.char;
      if (item.char === ANCHOR_MARKER) endSpan();
    }
    endSpan();
    return schema.nodes.line.create(attrs, content);
  }

  private inlineNode({ attributes, author }: Item, text: string): Node {
    const marks = marksFrom(attributes);
    if (this.showAuthors && author) marks.unshift(schema.marks.author.create({ address: author }));
    return text === ANCHOR_MARKER
      ? schema.nodes.anchor.create({ reply: attributes.get("reply") ?? "" }, null, marks)
      : schema.text(text, marks);
  }
}

function phantomMarker(): Item {
  return new Item(LINE_MARKER, NO_ATTRIBUTES);
}
