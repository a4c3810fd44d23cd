// Turns what a person did in ProseMirror into edits of the message.
import type { Node, ResolvedPos } from "prosemirror-model";
import type { Selection, Transaction } from "prosemirror-state";
import {
  AddMarkStep,
  AttrStep,
  RemoveMarkStep,
  ReplaceStep,
  type Step,
  StepMap,
} from "prosemirror-transform";
import {
  addLeadingMarker,
  ANCHOR_MARKER,
  type Attributes,
  attributesOf,
  attributesOfFile,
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
  silenced,
  spansOf,
} from "../../client";
import { insertAbove } from "../../client/document/first-line";
import { RESTYLES } from "./commands";
import { BRINGS_MENTIONS } from "./mention-edits";
import { isPhantom, type Projection } from "./projection";
import { attributesOfLine, attributesOfMarks, lineAttrs, replyOf, schema, fileIn } from "./schema";

/** Marks the transaction in which a mention is chosen. */
export const ALERTS = "alerts";

interface ChangedRange {
  from: number;
  to: number;
  newFrom: number;
  newTo: number;
}

/** Tokens that cannot be items: half a surrogate pair, or a marker's character typed as text. */
const unwritable = new WeakSet<Item>();

/** Whose mentions this page has deleted from a message. The server lets one live on in its paste there. */
const cutMentions = new WeakMap<Message, Set<string>>();

const isWritable = (token: Item) => !unwritable.has(token);
const isLineMarker = (item: Item) => item.char === LINE_MARKER;
const isFirstMarker = (item: Item) => item.isFirstMarker;

export class LocalEdits {
  constructor(
    private readonly edits: Edits,
    private readonly message: Message,
    private readonly projection: Projection,
  ) {}

  /** `selection` is what was selected before. */
  apply(tr: Transaction, selection?: Selection): void {
    // Text is not deleted to make way for a later step that cannot follow.
    const later = tr.steps.slice(1).filter((step) => step instanceof ReplaceStep);
    checkRoom(
      this.message,
      later.reduce((sum, { slice }) => sum + slice.size, 0),
    );
    if (selection?.empty) this.noteBackspace(tr, selection.head);
    const typedOver = tr.getMeta("uiEvent") === "input" ? selection : undefined;
    const alerts = this.alertsOf(tr);
    const earlier = this.edits.effects.length;
    tr.steps.forEach((step, i) => {
      const before = tr.docs[i] ?? tr.before;
      const after = tr.docs[i + 1] ?? tr.doc;
      const restyles = tr.getMeta(RESTYLES) === true || step.getMap() === StepMap.empty;
      // From right to left, so that each range's positions still hold.
      for (const range of rangesOf(step).reverse()) {
        const whole =
          i === 0 && step instanceof ReplaceStep && typedOver ? cover(range, typedOver) : range;
        const { from, to, newFrom, newTo } = widen(whole, before);
        const index = this.projection.indexAt(from);
        const old = tokens(before, from, to);
        const fresh = tokens(after, newFrom, newTo, restyles ? undefined : alerts);
        if (restyles) this.reformat(index, old, fresh);
        else this.replace(index, old, fresh, before.resolve(to));
      }
    });
    // A marker that comes first in a message describes the first line, so an empty one needs its own.
    if (this.hasOwnMarkerAt(1)) this.markerOfLineAt(0);
    for (const { kind, items } of this.edits.effects.slice(earlier))
      if (kind === "delete") this.noteCuts(items);
  }

  /** A pasted mention is a new one, unless the message has called that person already. */
  private alertsOf(tr: Transaction): ((whom: string) => boolean) | undefined {
    if (tr.getMeta(ALERTS) === true) return () => true;
    if (tr.getMeta(BRINGS_MENTIONS) !== true) return undefined;
    const called = new Set(cutMentions.get(this.message));
    for (const { attributes } of this.message.items.slice())
      if (!attributes.has("silent")) called.add(attributes.get("mention") ?? "");
    return (whom) => !called.has(whom);
  }

  private noteCuts(items: readonly Item[]): void {
    for (const { attributes } of items) {
      const whom = attributes.get("mention");
      if (whom)
        cutMentions.set(
          this.message,
          (cutMentions.get(this.message) ?? new Set<string>()).add(whom),
        );
    }
  }

  private noteBackspace({ before, doc, selection: { head } }: Transaction, caret: number): void {
    if (head >= caret || caret - head !== before.content.size - doc.content.size) return;
    for (const item of this.projection.itemsBetween(head, caret))
      this.message.items.backspaced.add(item);
  }

  /**
   * Fresh text is new items, even where it reads like the old. A line whose text outlasts the change
   * keeps its marker, and with it whatever others are doing to its tick and its style.
   */
  private replace(
    index: number,
    old: readonly Item[],
    fresh: readonly Item[],
    $end: ResolvedPos,
  ): void {
    const [last, freshLast] = [old.findLastIndex(isLineMarker), fresh.findLastIndex(isLineMarker)];
    const keepMarker = (at: number, freshAt: number) => {
      this.splice(index + at + 1, index + old.length, fresh.slice(freshAt + 1));
      this.reformat(index + at, old.slice(at, at + 1), fresh.slice(freshAt));
    };
    if ($end.depth > 0 && last >= 0 && freshLast >= 0 && this.hasOwnMarkerAt(index + last)) {
      keepMarker(last, freshLast);
      if (last > 0 || freshLast > 0)
        this.replace(index, old.slice(0, last), fresh.slice(0, freshLast), $end.doc.resolve(0));
    } else if (old[0] && fresh[0] && isLineMarker(old[0]) && isLineMarker(fresh[0])) {
      keepMarker(0, 0);
    } else if (index > 0) {
      this.splice(index, index + old.length, fresh);
    } else if (fresh.length > 0) {
      this.insertFirstLines(fresh);
    } else if (old.length > 0) {
      this.deleteFirstLines(old.length);
    }
  }

  private insertFirstLines(fresh: readonly Item[]): void {
    const { edits, message, projection } = this;
    const marker = this.markerOfLineAt(0);
    if (!marker) return;
    const inserted = insertAbove(edits, message, marker, fresh.filter(isWritable));
    projection.splice(0, 0, shownAs(fresh, inserted));
  }

  private deleteFirstLines(count: number): void {
    const { edits, message, projection } = this;
    // The later segments of a long line have no marker but that line's.
    const kept = this.hasOwnMarkerAt(count)
      ? undefined
      : projection.leftOf(count, (item) => item.char === LINE_MARKER);
    const gone = projection.slice(0, count).filter((item) => !isPhantom(item) && item !== kept);
    const hidden = this.hasOwnMarkerAt(count) ? message.items.firstMarkers : [];
    // A hidden anchor that stayed at the start would keep a blank line there.
    const [next] = projection.slice(count, count + 1).filter((item) => !isPhantom(item));
    const { items } = message;
    const anchors = [...projection.hiddenAnchors].filter(
      (item) => next && items.positionAfter(item) < items.positionAfter(next),
    );
    edits.delete(message, [...gone, ...hidden, ...anchors]);
    if (kept) projection.splice(0, count + 1, [kept]);
    else projection.splice(0, count, []);
  }

  private splice(from: number, to: number, fresh: readonly Item[]): void {
    const { edits, message, projection } = this;
    const spans = spansOf(fresh.filter(isWritable));
    const removed = projection.slice(from, to).filter((item) => !isPhantom(item));
    // Inside what it replaces, for someone may have typed on either side of that.
    const inserted =
      spans.length > 0 ? edits.insert(message, removed[0] ?? this.leftOf(from), spans) : [];
    if (removed.length > 0) edits.delete(message, removed);
    projection.splice(from, to, shownAs(fresh, inserted));
  }

  /** At the very start, text goes after a first-line marker that the view does not show yet. */
  private leftOf(index: number): Item | undefined {
    return (
      this.projection.insertionPoint(index) ?? this.message.items.slice(0, 1).find(isFirstMarker)
    );
  }

  private hasOwnMarkerAt(index: number): boolean {
    return this.projection.slice(index, index + 1).some((it) => isLineMarker(it) && !isPhantom(it));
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

/** ProseMirror reports only what differs, which may be less than was typed over. */
function cover(range: ChangedRange, { from, to, empty }: Selection): ChangedRange {
  if (empty || range.from < from || range.to > to) return range;
  return { from, to, newFrom: from, newTo: range.newTo + to - range.to };
}

/** Takes in whole surrogate pairs. */
function widen({ from, to, newFrom, newTo }: ChangedRange, doc: Node): ChangedRange {
  const unitAt = (position: number) =>
    position >= 0 && position < doc.content.size ? doc.textBetween(position, position + 1) : "";
  const left = /^[\ud800-\udbff]$/.test(unitAt(from - 1)) ? 1 : 0;
  const right = /^[\udc00-\udfff]$/.test(unitAt(to)) ? 1 : 0;
  return { from: from - left, to: to + right, newFrom: newFrom - left, newTo: newTo + right };
}

/** The tokens, with the message's items in place of those that were written. */
function shownAs(fresh: readonly Item[], inserted: readonly Item[]): Item[] {
  let next = 0;
  return fresh.map((token) => (isWritable(token) ? (inserted[next++] ?? token) : token));
}

/** A range of a ProseMirror document, as items of no message. */
function tokens(doc: Node, from: number, to: number, alerts?: (whom: string) => boolean): Item[] {
  const result: Item[] = [];
  if (from === to) return result;
  doc.nodesBetween(from, to, (node, position) => {
    const marked = attributesOfMarks(node.marks);
    const attributes = alerts?.(marked.get("mention") ?? "") ? marked : silenced(marked);
    if (node.type === schema.nodes.line) {
      if (position >= from) result.push(new Item(LINE_MARKER, attributesOfLine(lineAttrs(node))));
    } else if (node.type === schema.nodes.file) {
      result.push(new Item(ANCHOR_MARKER, patched(attributes, attributesOfFile(fileIn(node)))));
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
