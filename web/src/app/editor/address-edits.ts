// A link that shows its own address never leads elsewhere, so it follows an edit of that text.
// A mention ends at such an edit.
import type { Transaction } from "prosemirror-state";
import { ReplaceStep, Transform } from "prosemirror-transform";
import { RESTYLES } from "./commands";
import { type LinkRange, linksInLine } from "./link-commands";
import { addressIn, isAddress, MAX_LINK_LENGTH } from "./links";
import { BRINGS_MENTIONS, endChangedMentions } from "./mention-edits";
import { schema } from "./schema";

/** What may go on from an address. In some scripts the sentence does, with no space. */
const CONTINUATION =
  /^(?:(?![\p{scx=Han}\p{scx=Hira}\p{scx=Kana}\p{scx=Hang}\p{scx=Thai}])[\p{L}\p{N}._~/?#&=%+:@,;!$'()[\]-])+/u;
/** An ellipsis or a dash, and the words after it. */
const SENTENCE = /(?:\.\.|--).*$/;
/** A Markdown rule's first mark, which the same after the address would close. */
const OPEN_MARK = /(?:^|\s)[_~]/;

/** Redrawing a link or a mention would break off a composition, so its edits are followed once it has ended. */
export class AddressEdits {
  private composed: Transform | undefined;
  /** The address whose end was deleted and is being typed anew. Only its link takes in text. */
  private corrected: string | undefined;
  /** That address as it was before. */
  private original = "";

  get arePending(): boolean {
    return this.composed !== undefined;
  }

  /** Adds the steps that links need, and says what they follow, if there are any. */
  follow(tr: Transaction, isComposing: boolean): "composition" | "edit" | undefined {
    // A mention may be chosen in the middle of a composition, and then replaces it.
    const isTyped = !tr.getMeta(BRINGS_MENTIONS) && !tr.getMeta(RESTYLES);
    let composed = isTyped && this.composed?.doc.eq(tr.before) ? this.composed : undefined;
    if (isTyped && isComposing && tr.docChanged) composed ??= new Transform(tr.before);
    for (const step of tr.steps) composed?.step(step);
    this.composed = isComposing ? composed : undefined;
    if (isComposing) return undefined;
    const steps = tr.steps.length;
    if (composed) this.followEdit(tr, composed);
    if (composed) endChangedMentions(tr, composed, true);
    if (tr.steps.length > steps) return "composition";
    this.followEdit(tr, tr);
    endChangedMentions(tr, tr, isTyped);
    return tr.steps.length > steps ? "edit" : undefined;
  }

  /** `edit` ends in the text that `tr` has. */
  private followEdit(tr: Transform, edit: Transform): void {
    const step = edit.steps.find((it) => it instanceof ReplaceStep);
    if (!step) return;
    const before = edit.docs[edit.steps.indexOf(step)] ?? edit.before;
    const mapping = edit.mapping.slice(edit.steps.indexOf(step));
    const link = linksInLine(before.resolve(step.from)).find(
      ({ from, to, href }) =>
        from < step.to && step.from < to && before.textBetween(from, to) === href,
    );
    if (link) relink(tr, link.href, mapping.map(link.from, -1), mapping.map(link.to, 1));
    const [from, to] = [mapping.map(step.from, -1), mapping.map(step.to, 1)];
    const address = addressBefore(tr, from, to);
    const cutsEnd = link !== undefined && link.to <= step.to;
    if (cutsEnd && !this.corrected?.startsWith(link.href)) this.original = link.href;
    const isCorrected = address && (cutsEnd || this.corrected?.startsWith(address.href));
    this.corrected = isCorrected ? extendOver(tr, address, from, to, this.original) : undefined;
  }
}

/** What is left of a link to `href` leads where it says, or nowhere. */
function relink(tr: Transform, href: string, from: number, to: number): void {
  const parts = [from, to].flatMap((position) => linksInLine(tr.doc.resolve(position)));
  for (const part of parts) {
    const text = tr.doc.textBetween(part.from, part.to);
    if (part.href !== href || part.to <= from || part.from >= to || text === href) continue;
    if (isAddress(text)) tr.addMark(part.from, part.to, schema.marks.link.create({ href: text }));
    else tr.removeMark(part.from, part.to, schema.marks.link);
  }
}

/** The link that shows its address earlier in the word that an edit is in. */
function addressBefore({ doc }: Transform, from: number, to: number): LinkRange | undefined {
  const link = linksInLine(doc.resolve(to)).findLast((it) => it.from < to);
  if (!link || link.from >= from || doc.textBetween(link.from, link.to) !== link.href)
    return undefined;
  return /\s/.test(doc.textBetween(link.from, from, null, " ")) ? undefined : link;
}

/** A link takes in as much of some new text as belongs to its address, which is returned. */
function extendOver(
  tr: Transform,
  link: LinkRange,
  from: number,
  to: number,
  original: string,
): string {
  if (from === to || link.to >= to) return link.href;
  const [word = ""] = CONTINUATION.exec(tr.doc.textBetween(link.to, to, null, " ")) ?? [];
  const whole = addressIn(link.href + word.slice(0, MAX_LINK_LENGTH).replace(SENTENCE, ""))?.href;
  if (!whole) return link.href;
  // A last hyphen is the sentence's, unless the address had one, or another character in its place.
  const hyphen = original.endsWith("-") || whole.length <= original.length ? "" : "-";
  const before = tr.doc.textBetween(tr.doc.resolve(link.from).start(), link.from);
  const href = whole.replace(
    new RegExp(`[:.${OPEN_MARK.test(before) ? "_~" : ""}${hyphen}]+$`),
    "",
  );
  if (href.length <= link.href.length || link.from + href.length <= from) return link.href;
  tr.addMark(link.from, link.from + href.length, schema.marks.link.create({ href }));
  return href;
}
