// Turns what a person did in ProseMirror into edits of the message.
import type { Node } from "prosemirror-model";
import {
  AddMarkStep,
  AttrStep,
  RemoveMarkStep,
  ReplaceStep,
  type Step,
  type Transform,
} from "prosemirror-transform";
import {
  addLeadingMarker,
  ANCHOR_MARKER,
  type Attributes,
  attributesOf,
  checkRoom,
  difference,
  type Edits,
  firstLineMarker,
  Item,
  itemsOf,
  LINE_MARKER,
  type Message,
  NO_ATTRIBUTES,
  patched,
  sameAttributes,
  spansOf,
} from "../../client";
import { isPhantom, type Projection } from "./projection";
import { attributesOfLine, attributesOfMarks, lineAttrs, replyOf, schema } from "./schema";

interface ChangedRange {
  from: number;
  to: number;
  newFrom: number;
  newTo: number;
}

/** Tokens that cannot be items: half a surrogate pair, or a marker's character typed as text. */
const unwritable = new WeakSet<Item>();

const isFirstMarker = (item: Item) => item.isFirstMarker;

export class LocalEdits {
  constructor(
    private readonly edits: Edits,
    private readonly message: Message,
    private readonly projection: Projection,
  ) {}

  apply(transform: Transform): void {
    // Text is not deleted to make way for a later step that cannot follow.
    const later = transform.steps.slice(1).filter((step) => step instanceof ReplaceStep);
    checkRoom(
      this.message,
      later.reduce((sum, { slice }) => sum + slice.size, 0),
    );
    transform.steps.forEach((step, i) => {
      const before = transform.docs[i] ?? transform.before;
      const after = transform.docs[i + 1] ?? transform.doc;
      // From right to left, so that each range's positions still hold.
      for (const range of rangesOf(step).reverse()) {
        const { from, to, newFrom, newTo } = widen(range, before);
        const index = this.projection.indexAt(from);
        this.replace(index, tokens(before, from, to), tokens(after, newFrom, newTo));
      }
    });
    // A marker that comes first in a message describes the first line, so an empty one needs its own.
    const [second] = this.projection.slice(1, 2);
    if (second?.char === LINE_MARKER && !isPhantom(second)) this.markerOfLineAt(0);
  }

  /** Tokens that are the same character on both sides keep their items. */
  private replace(index: number, old: readonly Item[], fresh: readonly Item[]): void {
    const most = Math.min(old.length, fresh.length);
    let prefix = 0;
    while (prefix < most && old[prefix]?.char === fresh[prefix]?.char) prefix++;
    let suffix = 0;
    while (prefix + suffix < most && old.at(-1 - suffix)?.char === fresh.at(-1 - suffix)?.char) {
      suffix++;
    }
    const [oldEnd, freshEnd] = [old.length - suffix, fresh.length - suffix];
    this.reformat(index, old.slice(0, prefix), fresh);
    this.reformat(index + oldEnd, old.slice(oldEnd), fresh.slice(freshEnd));
    this.splice(index + prefix, index + oldEnd, fresh.slice(prefix, freshEnd));
  }

  private splice(from: number, to: number, fresh: readonly Item[]): void {
    const { edits, message, projection } = this;
    const spans = spansOf(fresh.filter((token) => !unwritable.has(token)));
    const inserted = spans.length > 0 ? edits.insert(message, this.leftOf(from), spans) : [];
    const removed = projection.slice(from, to).filter((item) => !isPhantom(item));
    if (removed.length > 0) edits.delete(message, removed);
    let next = 0;
    const shown = fresh.map((token) =>
      unwritable.has(token) ? token : (inserted[next++] ?? token),
    );
    projection.splice(from, to, shown);
  }

  /** At the very start, text goes after a first-line marker that the view does not show yet. */
  private leftOf(index: number): Item | undefined {
    return this.projection.leftOf(index) ?? this.message.items.slice(0, 1).find(isFirstMarker);
  }

  private reformat(index: number, old: readonly Item[], fresh: readonly Item[]): void {
    const groups: { patch: Attributes; items: Item[] }[] = [];
    const shown = old.length > 0 ? this.projection.slice(index, index + old.length) : [];
    old.forEach((token, i) => {
      const attributes = fresh[i]?.attributes ?? NO_ATTRIBUTES;
      if (sameAttributes(token.attributes, attributes)) return;
      const patch = difference(token.attributes, attributes);
      const own = shown[i];
      const lacksMarker = own?.char === LINE_MARKER && isPhantom(own);
      const item = lacksMarker ? this.markerOfLineAt(index + i) : own;
      if (!item || isPhantom(item)) return;
      const last = groups.at(-1);
      if (!last || !sameAttributes(last.patch, patch)) groups.push({ patch, items: [item] });
      else if (last.items.at(-1) !== item) last.items.push(item);
    });
    for (const { patch, items } of groups) this.edits.format(this.message, items, patch);
  }

  /** The first line gets a marker of its own only when it needs one. */
  private markerOfLineAt(index: number): Item | undefined {
    const found = this.projection.leftOf(index + 1, (item) => item.char === LINE_MARKER);
    if (found) return found;
    const { edits, message, projection } = this;
    const known = firstLineMarker(message);
    // Any other marker at the start is the second line's, which this edit has just left there.
    const attributes = known?.isFirstMarker ? known.attributes : NO_ATTRIBUTES;
    const marker = addLeadingMarker(edits, message, attributes);
    if (marker) projection.splice(0, 1, [marker]);
    return marker;
  }
}

function rangesOf(step: Step): ChangedRange[] {
  if (step instanceof AddMarkStep || step instanceof RemoveMarkStep) {
    return [{ from: step.from, to: step.to, newFrom: step.from, newTo: step.to }];
  }
  if (step instanceof AttrStep) {
    return [{ from: step.pos, to: step.pos + 1, newFrom: step.pos, newTo: step.pos + 1 }];
  }
  const ranges: ChangedRange[] = [];
  step.getMap().forEach((from, to, newFrom, newTo) => ranges.push({ from, to, newFrom, newTo }));
  return ranges;
}

/** Takes in whole surrogate pairs, and the first marker, which must stay first. */
function widen({ from, to, newFrom, newTo }: ChangedRange, doc: Node): ChangedRange {
  const unitAt = (position: number) =>
    position >= 0 && position < doc.content.size ? doc.textBetween(position, position + 1) : "";
  const left = /^[\ud800-\udbff]$/.test(unitAt(from - 1)) ? 1 : 0;
  const beforeFirstMarker = from === 0 && (to === 0 || newTo === 0);
  const right = beforeFirstMarker || /^[\udc00-\udfff]$/.test(unitAt(to)) ? 1 : 0;
  return { from: from - left, to: to + right, newFrom: newFrom - left, newTo: newTo + right };
}

/** A range of a ProseMirror document, as items of no message. */
function tokens(doc: Node, from: number, to: number): Item[] {
  const result: Item[] = [];
  if (from === to) return result;
  doc.nodesBetween(from, to, (node, position) => {
    const attributes = attributesOfMarks(node.marks);
    if (node.type === schema.nodes.line) {
      if (position >= from) result.push(new Item(LINE_MARKER, attributesOfLine(lineAttrs(node))));
    } else if (node.type === schema.nodes.anchor) {
      const reply = attributesOf({ reply: replyOf(node) });
      result.push(new Item(ANCHOR_MARKER, patched(attributes, reply)));
    } else {
      const text = node.textContent.slice(Math.max(0, from - position), to - position);
      for (const token of itemsOf({ text, attributes })) {
        const isMarker = token.char === LINE_MARKER || token.char === ANCHOR_MARKER;
        const item = isMarker ? new Item(" ", attributes) : token;
        if (isMarker || !token.char.isWellFormed()) unwritable.add(item);
        result.push(item);
      }
    }
  });
  return result;
}
