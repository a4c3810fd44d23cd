import {
  ANCHOR_MARKER,
  fileOf,
  type Item,
  LINE_MARKER,
  type LocalDocument,
  type Message,
  newMessage,
} from "../../client";
import { followsOn } from "./run-together";

const QUOTE_ITEMS = 70;

export interface Row {
  readonly message: Message;
  readonly depth: number;
  /** Whether it runs together with the row above. */
  readonly follows: boolean;
}

/** A document's messages in reading order, with the empty ones that wait for a first keystroke. */
export class Outline {
  /** The ids of the messages that have private replies. */
  answeredPrivately: ReadonlySet<number> = new Set();
  /** Deleted messages that the last rows left out although they had markers. */
  private remnants: Message[] = [];
  private composerDraft: Message;
  private replyDraft: Message | undefined;
  /** For an inline reply that has no text yet, the item that its anchor is to follow. */
  readonly draftAnchors = new WeakMap<Message, { left: Item | undefined }>();

  constructor(
    private readonly document: LocalDocument,
    private readonly me: string,
  ) {
    this.composerDraft = newMessage(me, 0);
  }

  /** The empty message at the end. Typing in it adds it to the document, and makes the next one. */
  get composer(): Message {
    if (!this.isDraft(this.composerDraft)) this.composerDraft = newMessage(this.me, 0);
    return this.composerDraft;
  }

  /** Whether someone has typed in a message that the last rows took for gone. */
  get hasRevived(): boolean {
    return !this.remnants.every(isGone);
  }

  isDraft(message: Message): boolean {
    return this.document.message(message.id) === undefined;
  }

  startReply(parent: number): Message {
    return (this.replyDraft = newMessage(this.me, parent));
  }

  cancelReply(draft: Message): void {
    if (this.replyDraft === draft) this.replyDraft = undefined;
  }

  /** A deleted message keeps its row only while a reply needs it, or while it is `inUse`. */
  rows(withDrafts: boolean, inUse?: Message): Row[] {
    const messages = this.document.messages;
    this.remnants = [];
    if (withDrafts && this.replyDraft && this.isDraft(this.replyDraft))
      messages.push(this.replyDraft);
    if (withDrafts) messages.push(this.composer);
    // Replies come after their parents, so going backwards meets each family from the bottom up.
    const lastToFirst = new Map<number, Message[]>();
    for (const message of messages.reverse()) {
      const isAnswered = lastToFirst.has(message.id) || this.answeredPrivately.has(message.id);
      if (isGone(message) && !message.gone) this.remnants.push(message);
      if (isGone(message) && message !== inUse && !isAnswered) continue;
      const siblings = lastToFirst.get(message.parent) ?? [];
      siblings.push(message);
      lastToFirst.set(message.parent, siblings);
    }
    const rows: Row[] = [];
    const stack = (lastToFirst.get(0) ?? []).map((message) => ({ message, depth: 0 }));
    for (let row = stack.pop(); row; row = stack.pop()) {
      rows.push({ ...row, follows: followsOn(row.message, rows.at(-1)?.message) });
      for (const message of lastToFirst.get(row.message.id) ?? [])
        stack.push({ message, depth: row.depth + 1 });
    }
    return rows;
  }

  /** A reply to the last message of a thread goes on with that thread. Any other starts a new one. */
  parentOfReplyTo(message: Message): number {
    if (message.parent === 0 || this.quoteOf(message) !== undefined) return message.id;
    const last = this.document.messages.findLast(
      (other) => !isGone(other) && (other.parent === message.parent || other.parent === message.id),
    );
    return last === message ? message.parent : message.id;
  }

  /** For an inline reply, the words before its anchor. */
  quoteOf(reply: Message): string | undefined {
    const parent = this.document.message(reply.parent)?.items;
    const anchor = parent?.anchors.find(
      (item) => item.attributes.get("reply") === String(reply.id),
    );
    const draft = this.draftAnchors.get(reply);
    if (!parent || !(anchor ?? draft)) return undefined;
    const end = anchor
      ? parent.visiblePositionAfter(anchor) - 1
      : parent.visiblePositionAfter(draft?.left);
    const text = parent
      .slice(Math.max(0, end - QUOTE_ITEMS), end)
      .map(wordsOf)
      .join("");
    const start = text.lastIndexOf(LINE_MARKER) + 1;
    const line = text.slice(start).replaceAll(ANCHOR_MARKER, "");
    return start === 0 && end > QUOTE_ITEMS ? `…${line.slice(line.indexOf(" ") + 1)}` : line;
  }
}

/** A style or an inline reply that crosses a message's deletion leaves a marker, but nothing to read. */
export function isGone(message: Message): boolean {
  if (!message.deleted) return false;
  const { items } = message;
  return items.length === items.firstMarkers.length + items.anchors.length && !fileNames(message);
}

/** Its words, or else the names of its files. */
export function plainText(message: Message): string {
  return message.text.replaceAll(ANCHOR_MARKER, "").trim() || fileNames(message);
}

function wordsOf({ char, attributes }: Item): string {
  const file = char === ANCHOR_MARKER && fileOf(attributes);
  return file ? `[${file.name}]` : char;
}

function fileNames({ items }: Message): string {
  return items.anchors.flatMap(({ attributes }) => fileOf(attributes)?.name ?? []).join(", ");
}
