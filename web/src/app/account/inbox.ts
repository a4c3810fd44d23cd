import { computed, signal } from "@preact/signals";
import { type Choices, type HttpApi, type InboxEntry, Listeners } from "../../client";
import { describe } from "../ui/explanations";
import { Throttle } from "../ui/throttle";

const PAGE_SIZE = 40;
const REFRESH_GAP_MS = 500;
const UNLISTED_GAP_MS = 3000;
const MAX_UNREAD = 1000;

const FILTERS = {
  All: {},
  Unread: { unread: true },
  Mentions: { mentioned: true },
  Archived: { archived: true },
};

export type InboxTab = keyof typeof FILTERS;
export const INBOX_TABS = Object.keys(FILTERS) as InboxTab[];

export interface InboxView {
  readonly tab: InboxTab;
  readonly query: string;
  readonly entries: readonly InboxEntry[];
  readonly more: boolean;
  /** Whether the server left out what it has yet to index, or has too little memory for. */
  readonly partial?: boolean;
}

/** As the server's filter has it. */
export function isUnread(entry: InboxEntry): boolean {
  if (entry.archived) return false;
  const hasNews = entry.unread > 0 || entry.newGuest || entry.addedAgain === true;
  return entry.markedUnread === true || entry.mention !== undefined || (hasNews && !entry.muted);
}

/** The list of conversations, or of those that match a search, kept up to date. */
export class Inbox {
  readonly query = signal("");
  readonly tab = signal<InboxTab>("All");
  /** Fires with each new view's entries. */
  readonly loads = new Listeners<readonly InboxEntry[]>();
  /** Marked as unread here, and not opened since. A late read mark must not undo that. */
  readonly keptUnread = new Set<string>();
  /** The last read mark that was sent for each conversation, until it is answered. */
  private readonly marking = new Map<string, Promise<void>>();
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
  /** The list as it is without a search or a filter. With one it is less fresh than the view. */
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

  show(tab: InboxTab): void {
    this.tab.value = tab;
    this.search(this.query.value);
  }

  async markRead(id: string, version: number): Promise<void> {
    if (this.keptUnread.has(id)) return;
    const marking = this.api.markRead(id, version);
    this.marking.set(id, marking);
    await marking.finally(() => this.marking.delete(id));
    this.refresh();
  }

  /** `version` is the last that the person can have seen. */
  async choose(id: string, choices: Choices, version: number): Promise<void> {
    if (choices.markedUnread) this.keptUnread.add(id);
    await this.marking.get(id)?.catch(() => undefined);
    await this.api.choose(id, choices, version).catch((error: unknown) => {
      if (choices.markedUnread) this.keptUnread.delete(id);
      throw error;
    });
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

  /** The ids of the latest conversations with this title. */
  titled(title: string): string[] {
    return this.latest.filter((entry) => (entry.title ?? "") === title).map(({ id }) => id);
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
    if (isKnown) return listed.unread > 0 ? listed.readVersion : undefined;
    const entry = await this.askFor(id);
    return entry && entry.readVersion < shownVersion ? entry.readVersion : undefined;
  }

  /** The last unread mention, by a source that is no older than what is shown. */
  async mentionIn(id: string, shownVersion: number): Promise<InboxEntry["mention"]> {
    const listed = this.entry(id);
    if (listed && listed.version >= shownVersion) return listed.mention;
    return (await this.askFor(id))?.mention;
  }

  /** The people in the conversations that are listed, the latest first. */
  people(): string[] {
    const entries = this.view.peek()?.entries ?? [];
    const present = entries.flatMap((it) => it.participants.filter(({ status }) => !status));
    return [...new Set(present.map(({ address }) => address))];
  }

  close(): void {
    this.throttle.cancel();
    this.unlisted.cancel();
  }

  private get isNarrowed(): boolean {
    return this.query.peek().trim() !== "" || this.tab.peek() !== "All";
  }

  /** During an upgrade, a node of 0.3.0 has only the list. */
  private askFor(id: string) {
    return this.api.attention(id).catch(() => this.api.unreadEntry(id));
  }

  private async loadUnlisted(): Promise<void> {
    await Promise.all([this.loadUnread(), this.isNarrowed && this.loadLatest()]);
  }

  private async loadLatest(): Promise<void> {
    const page = await this.api.inbox({ limit: PAGE_SIZE }).catch(this.unlisted.retryIfPassing);
    if (page) this.latest = page.conversations;
  }

  private async loadUnread(): Promise<void> {
    const page = await this.api
      .inbox({ unread: true, limit: MAX_UNREAD })
      .catch(this.unlisted.retryIfPassing);
    if (page) this.allUnread.value = page.conversations.map(({ id }) => id);
  }

  private async load(): Promise<void> {
    const query = this.query.value.trim();
    const tab = this.tab.value;
    const wanted = () => query === this.query.value.trim() && tab === this.tab.value;
    try {
      const page = await this.api.inbox(
        { ...FILTERS[tab], q: query || undefined, limit: this.pages * PAGE_SIZE },
        wanted,
      );
      if (!wanted()) return;
      this.view.value = {
        query,
        tab,
        entries: page.conversations,
        more: Boolean(page.next),
        partial: page.partial,
      };
      this.error.value = undefined;
      if (!this.isNarrowed) this.latest = page.conversations;
      this.loads.notify(page.conversations);
      if (this.isNarrowed || page.next) this.unlisted.request();
      else this.allUnread.value = page.conversations.filter(isUnread).map(({ id }) => id);
    } catch (error) {
      this.error.value = describe(error);
      this.throttle.retryIfPassing(error);
    }
  }
}
