import { computed, signal } from "@preact/signals";
import type { HttpApi, InboxEntry } from "../../client";
import { describe } from "../ui/explanations";
import { Throttle } from "../ui/throttle";

const PAGE_SIZE = 40;
const REFRESH_GAP_MS = 500;
const UNLISTED_GAP_MS = 3000;
const MAX_UNREAD = 1000;

export interface InboxView {
  readonly query: string;
  readonly entries: readonly InboxEntry[];
  readonly more: boolean;
  /** Whether the server left out the least recent conversations. */
  readonly partial?: boolean;
}

export function isUnread({ unread, newGuest }: InboxEntry): boolean {
  return unread > 0 || newGuest;
}

/** The list of conversations, or of those that match a search, kept up to date. */
export class Inbox {
  readonly query = signal("");
  /** Undefined until the first answer. */
  readonly view = signal<InboxView | undefined>(undefined);
  readonly error = signal<string | undefined>(undefined);
  /** The ids of the unread conversations, listed or not. */
  readonly unread = computed(() => {
    const ids = new Set(this.allUnread.value);
    for (const entry of this.view.value?.entries ?? []) {
      if (isUnread(entry)) ids.add(entry.id);
      else ids.delete(entry.id);
    }
    return ids;
  });
  /** Less fresh than the view. It is asked for only while the view does not show everything. */
  private readonly allUnread = signal<readonly string[]>([]);
  /** The list as it is without a search. During one it is less fresh than the view. */
  private latest: readonly InboxEntry[] = [];
  private readonly unlisted = new Throttle(UNLISTED_GAP_MS, () => this.loadUnlisted());
  private pages = 1;
  private readonly throttle = new Throttle(REFRESH_GAP_MS, () => this.load());

  constructor(private readonly api: HttpApi) {}

  search(query: string): void {
    this.query.value = query;
    this.pages = 1;
    this.refresh();
  }

  showMore(): void {
    this.pages++;
    this.refresh();
  }

  refresh(): void {
    this.throttle.request();
  }

  /** Takes a conversation that was left out of the list, without waiting for the server. */
  drop(id: string): void {
    const view = this.view.value;
    this.view.value = view && { ...view, entries: view.entries.filter((entry) => entry.id !== id) };
    this.allUnread.value = this.allUnread.value.filter((other) => other !== id);
  }

  entry(id: string): InboxEntry | undefined {
    return this.view.peek()?.entries.find((entry) => entry.id === id);
  }

  /** Those whom the list, searched or not, has in a conversation. They may not be everyone. */
  participantsOf(id: string): string[] | undefined {
    const entry = this.entry(id) ?? this.latest.find((it) => it.id === id);
    return entry?.participants.map(({ address }) => address);
  }

  /** The version that was read last, if the conversation has unread messages, listed or not. */
  async unreadAfter(id: string, shownVersion: number): Promise<number | undefined> {
    const listed = this.entry(id);
    // The list may be older than what is shown, as after an outage.
    const isKnown = listed && (listed.unread > 0 || listed.version >= shownVersion);
    const entry = isKnown ? listed : await this.api.unreadEntry(id);
    return entry && entry.unread > 0 ? entry.readVersion : undefined;
  }

  /** The people in the conversations that are listed, the latest first. */
  people(): string[] {
    const entries = this.view.peek()?.entries ?? [];
    return [...new Set(entries.flatMap((it) => it.participants.map(({ address }) => address)))];
  }

  close(): void {
    this.throttle.cancel();
    this.unlisted.cancel();
  }

  private async loadUnlisted(): Promise<void> {
    await Promise.all([this.loadUnread(), this.view.peek()?.query && this.loadLatest()]);
  }

  private async loadLatest(): Promise<void> {
    const page = await this.api.inbox({ limit: PAGE_SIZE }).catch(() => undefined);
    if (page) this.latest = page.conversations;
  }

  private async loadUnread(): Promise<void> {
    const page = await this.api.inbox({ unread: true, limit: MAX_UNREAD }).catch(() => undefined);
    if (page) this.allUnread.value = page.conversations.map(({ id }) => id);
  }

  private async load(): Promise<void> {
    const query = this.query.value.trim();
    const wanted = () => query === this.query.value.trim();
    try {
      const page = await this.api.inbox(
        { q: query || undefined, limit: this.pages * PAGE_SIZE },
        wanted,
      );
      if (!wanted()) return;
      this.view.value = {
        query,
        entries: page.conversations,
        more: Boolean(page.next),
        partial: page.partial,
      };
      this.error.value = undefined;
      if (!query) this.latest = page.conversations;
      if (query || page.next) this.unlisted.request();
      else this.allUnread.value = page.conversations.filter(isUnread).map(({ id }) => id);
    } catch (error) {
      this.error.value = describe(error);
    }
  }
}
