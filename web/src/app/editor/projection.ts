import type { Node } from "prosemirror-model";
import { firstLineMarker, Item, LINE_MARKER, type Message, NO_ATTRIBUTES } from "../../client";
import { lineNode } from "./line-nodes";
import { lineAttrsFrom } from "./schema";

/** A browser lays a paragraph out whole for each keystroke, so longer lines are shown in parts. */
const LONG_LINE_ITEMS = 8000;
const SEGMENT_ITEMS = { least: 500, usual: 2000, withoutSpace: 3000, most: 4000, ofLink: 10_000 };
/** Printable ASCII and common CJK: one UTF-16 unit each, and seldom joined to what follows. */
const BREAKABLE = /^[!-~\u3000-\u9fff]$/;
/** A browser's work on one letter grows with the square of its marks. No script piles up many. */
const MARK = /^[\p{M}\p{Default_Ignorable_Code_Point}]$/u;

const isMark = ({ char }: Item) => char >= "\u0300" && MARK.test(char);

/** An item that an editor shows but that is not in the message. */
export function isPhantom(item: Item): boolean {
  return item.chunk === undefined;
}

const isReal = (item: Item) => !isPhantom(item);

/** A marker stands for the end of one line and the start of the next. */
const widthOf = ({ char }: Item) => (char === LINE_MARKER ? 2 : char.length);

class Line {
  /** In ProseMirror's positions. */
  readonly width: number;

  /** The first item is the line's marker. */
  constructor(readonly items: readonly Item[]) {
    this.width = items.reduce((sum, item) => sum + widthOf(item), 0);
  }
}

/**
 * The items that an editor shows, and their ProseMirror positions. Any part of it may lag behind the
 * message. An index counts these items, through all the lines.
 *
 * Every line starts with a marker here. Where the message has none, at its very start and between
 * the segments of a long line, the marker is a phantom.
 */
export class Projection {
  /** The live anchors that `rebuild` leaves out, because they stand for nothing that is there. */
  hiddenAnchors: ReadonlySet<Item> = new Set();
  private lines: Line[] = [];
  /** The items that end segments. They keep doing so, which keeps the text from jumping. */
  private readonly breaks = new WeakSet<Item>();
  /** The start of the last deletion made here since the view caught up, and what is shown on its left. */
  private vacated: { item: Item; left: Item | undefined } | undefined;

  constructor(
    private readonly message: Message,
    private readonly showAuthors: boolean,
  ) {}

  /** Brings some lines, or all, up to date with the message. Returns the nodes that replace them. */
  rebuild(from = 0, to = this.lines.length): Node[] {
    this.vacated = undefined;
    const shown = this.liveItemsFor(from, to).filter(
      (item, i) => !item.isFirstMarker || (from === 0 && i === 0),
    );
    if (shown[0]?.char !== LINE_MARKER) shown.unshift(phantomMarker());
    const items = shown.filter((item) => !this.hiddenAnchors.has(item));
    const fresh = splitAtMarkers(items).flatMap((line) => this.segments(line));
    let marker =
      this.lines.findLast((line, i) => i < from && line.items.slice(0, 1).some(isReal))?.items[0] ??
      firstLineMarker(this.message);
    this.lines = this.lines.slice(0, from).concat(
      fresh.map((line) => new Line(line)),
      this.lines.slice(to),
    );
    return fresh.map((line, i) => {
      const own = line.slice(0, 1).find(isReal);
      marker = own ?? marker;
      const attrs = lineAttrsFrom(marker?.attributes ?? NO_ATTRIBUTES);
      return lineNode(line, { ...attrs, continues: !own && from + i > 0 }, this.showAuthors);
    });
  }

  slice(from: number, to: number): Item[] {
    const { first, last, start } = this.linesAround(from, to);
    return this.flatten(first, last).slice(from - start, to - start);
  }

  /** Follows a change that was made in the editor. */
  splice(from: number, to: number, items: readonly Item[]): void {
    const { first, last, start } = this.linesAround(from, to);
    const old = this.flatten(first, last);
    const item = old.slice(from - start, to - start).find(isReal);
    if (items.length > 0) this.vacated = undefined;
    else if (item) this.vacated = { item, left: this.leftOf(from) };
    const fresh = splitAtMarkers(old.slice(0, from - start).concat(items, old.slice(to - start)));
    this.lines = this.lines.slice(0, first).concat(
      fresh.map((line) => new Line(line)),
      this.lines.slice(last),
    );
  }

  /** The number of items that end at or before a position. */
  indexAt(position: number): number {
    let index = 0;
    let end = -1;
    for (const { items, width } of this.lines) {
      if (end + width > position)
        return index + items.findIndex((item) => (end += widthOf(item)) > position);
      index += items.length;
      end += width;
    }
    return index;
  }

  /** The message's own item that is nearest on the left of an index and passes the test. */
  leftOf(index: number, test: (item: Item) => boolean = () => true): Item | undefined {
    const { first, start } = this.linesAround(index, index);
    for (let i = first; i >= 0; i--) {
      const found = this.lines[i]?.items.findLast(
        (item, j) => (i < first || j < index - start) && isReal(item) && test(item),
      );
      if (found) return found;
    }
    return undefined;
  }

  /** The item that text typed at an index follows. It takes the place of what was just deleted. */
  insertionPoint(index: number): Item | undefined {
    const left = this.leftOf(index);
    return this.vacated && this.vacated.left === left ? this.vacated.item : left;
  }

  /** The message's items between two positions. */
  itemsBetween(from: number, to: number): Item[] {
    return this.slice(this.indexAt(from), this.indexAt(to)).filter(isReal);
  }

  positionBefore(item: Item): number | undefined {
    const after = this.find(item, false);
    return after === undefined ? undefined : Math.max(1, after - widthOf(item));
  }

  itemBefore(position: number): Item | undefined {
    return this.leftOf(this.indexAt(position));
  }

  /** Where a caret that stood after this item belongs, unless that is in text not shown yet. */
  positionAfter(item: Item | undefined): number | undefined {
    return this.find(item) ?? this.find(this.visibleAtOrBefore(item));
  }

  private visibleAtOrBefore(item: Item | undefined): Item | undefined {
    const { items } = this.message;
    const isVisible = (it: Item) => !it.deleted && !this.hiddenAnchors.has(it);
    const found = items.liveAtOrBefore(item);
    return !found || isVisible(found) ? found : items.next(found, -1, isVisible);
  }

  private find(item: Item | undefined, skipsBreak = true): number | undefined {
    if (!item) return 1;
    let end = -1;
    for (const [i, { items, width }] of this.lines.entries()) {
      const index = items.indexOf(item);
      if (index < 0) {
        end += width;
        continue;
      }
      const endsSegment =
        index === items.length - 1 && this.lines[i + 1]?.items.slice(0, 1).some(isPhantom);
      return end + new Line(items.slice(0, index + 1)).width + (endsSegment && skipsBreak ? 2 : 0);
    }
    return undefined;
  }

  /** What the message now has between the lines before `from` and those from `to` on. */
  private liveItemsFor(from: number, to: number): Item[] {
    const { items } = this.message;
    const left = this.lines.findLast((line, i) => i < from && line.items.some(isReal));
    const right = this.lines
      .find((line, i) => i >= to && line.items.some(isReal))
      ?.items.find(isReal);
    const end = right ? items.visiblePositionAfter(right) - (right.deleted ? 0 : 1) : items.length;
    return items.slice(items.visiblePositionAfter(left?.items.findLast(isReal)), end);
  }

  /** The lines that hold the items from just before `from` up to `to`, and their first index. */
  private linesAround(from: number, to: number): { first: number; last: number; start: number } {
    let [first, last, start, end] = [0, 0, 0, 0];
    for (const { items } of this.lines) {
      if (end < from) [first, start] = [last, end];
      end += items.length;
      last++;
      if (end >= to) break;
    }
    return { first, last, start };
  }

  private flatten(first: number, last: number): Item[] {
    return this.lines.slice(first, last).flatMap((line) => line.items);
  }

  private segments(line: Item[]): Item[][] {
    if (line.length < SEGMENT_ITEMS.least) return [line];
    const isBreak = (item: Item) => this.breaks.has(item);
    const isLong = line.length > LONG_LINE_ITEMS || line.some(isBreak);
    if (!isLong && !line.some(isMark)) return [line];
    const segments: Item[][] = [];
    let segment: Item[] = [];
    let marks = 0;
    for (const item of line) {
      const length = segment.push(item);
      marks = isMark(item) ? marks + 1 : 0;
      const isDue = marks >= SEGMENT_ITEMS.least || (isLong && length >= lengthToEndAt(item));
      if (length < SEGMENT_ITEMS.least || !(isDue || isBreak(item))) continue;
      this.breaks.add(item);
      segments.push(segment);
      segment = [phantomMarker()];
      marks = 0;
    }
    return segment.length > 1 ? [...segments, segment] : segments;
  }
}

/** The longer a segment has grown, the worse a place it takes for its end. */
function lengthToEndAt({ char, attributes }: Item): number {
  if (char === " ") return SEGMENT_ITEMS.usual;
  if (attributes.has("link")) return SEGMENT_ITEMS.ofLink;
  return BREAKABLE.test(char) ? SEGMENT_ITEMS.withoutSpace : SEGMENT_ITEMS.most;
}

function splitAtMarkers(items: readonly Item[]): Item[][] {
  const lines: Item[][] = [];
  for (let start = 0, end = 1; start < items.length; start = end++) {
    while (end < items.length && items[end]?.char !== LINE_MARKER) end++;
    lines.push(items.slice(start, end));
  }
  return lines;
}

function phantomMarker(): Item {
  return new Item(LINE_MARKER, NO_ATTRIBUTES);
}
