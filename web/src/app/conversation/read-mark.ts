import type { Conversation, InboxNews, LocalDocument } from "../../client";
import type { Inbox } from "../account/inbox";
import { Backoff, RETRY_GAPS } from "../ui/backoff";
import { isPassing } from "../ui/explanations";

export const MARK_GAPS = { firstMs: 1500, longestMs: 30_000 };
/** A mark on the socket that has not been confirmed by then is sent again as a call. */
const CONFIRMATION_MS = 15_000;

/**
 * Gets what has been seen of a conversation to the server. The first and last marks of a visit are
 * calls. Those between go with the cursor, and ever more rarely, since each is a write to the log.
 */
export class ReadMark {
  private seen = 0;
  private sent = 0;
  private sentAt = -Infinity;
  private confirmed = 0;
  private isWatching = false;
  private readonly backoff = new Backoff(MARK_GAPS);
  private readonly retries = new Backoff(RETRY_GAPS);
  private gap: ReturnType<typeof setTimeout> | undefined;
  private doubt: ReturnType<typeof setTimeout> | undefined;

  constructor(
    private readonly inbox: Pick<Inbox, "keptUnread" | "markRead">,
    private readonly conversation: Pick<Conversation, "id" | "document" | "access" | "markRead">,
    private readonly document: LocalDocument,
  ) {}

  /** Another document may have another history's versions. */
  private get isOutdated(): boolean {
    const { document, access } = this.conversation;
    return document !== this.document || access === "loading";
  }

  get version(): number {
    return this.seen;
  }

  raise(version: number): void {
    this.seen = version;
    if (!this.isWatching || this.confirmed === 0) void this.call();
    else if (!this.gap) this.send();
  }

  hear({ conversation, read, personal }: InboxNews): void {
    if (conversation !== this.conversation.id) return;
    if (personal) {
      this.hurry();
    } else if (read) {
      this.confirmed = Math.max(this.confirmed, this.sent);
      clearTimeout(this.doubt);
      this.doubt = undefined;
    }
  }

  /** The reader may be turning to another device, or has been mentioned. */
  hurry(): void {
    this.backoff.reset();
    this.send();
  }

  watch(): void {
    this.isWatching = true;
  }

  /** The conversation is leaving the screen. A page that is closing gets no call through. */
  async stopWatching(): Promise<void> {
    this.isWatching = false;
    this.hurry();
    await this.call();
  }

  private send(): void {
    clearTimeout(this.gap);
    this.gap = undefined;
    if (this.isOutdated || this.seen <= this.sent) return;
    if (this.inbox.keptUnread.has(this.conversation.id)) return;
    // The server would drop it, and the confirmation of the last one would pass for its own.
    const earlyMs = this.sentAt + MARK_GAPS.firstMs - performance.now();
    if (earlyMs > 0) {
      this.gap = setTimeout(() => this.send(), earlyMs);
      return;
    }
    this.sent = this.seen;
    this.sentAt = performance.now();
    this.conversation.markRead(this.seen);
    this.gap = setTimeout(() => this.send(), this.backoff.next());
    this.doubt ??= setTimeout(() => void this.call(), CONFIRMATION_MS);
  }

  private async call(): Promise<void> {
    const { seen } = this;
    clearTimeout(this.doubt);
    this.doubt = undefined;
    if (this.isOutdated || seen <= this.confirmed) return;
    try {
      await this.inbox.markRead(this.conversation.id, seen);
      this.sent = Math.max(this.sent, seen);
      this.confirmed = Math.max(this.confirmed, seen);
    } catch (error) {
      // Also once the conversation has been left, since it was read all the same.
      if (isPassing(error)) this.doubt ??= setTimeout(() => void this.call(), this.retries.next());
    }
  }
}
