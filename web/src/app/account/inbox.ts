import { batch, signal } from "@preact/signals";
import {
  type Choices,
  type HttpApi,
  type InboxEntry,
  type InboxPage,
  isGroup,
  Listeners,
} from "../../client";
import { describe } from "../ui/explanations";
import { Throttle } from "../ui/throttle";

const PAGE_SIZE = 40;
const REFRESH_GAP_MS = 500;
/** For more, one list is cheaper. */
const MOST_ASKED_SINGLY = 20;
const MAX_UNREAD = 1000;

const FILTERS = {
  All: {},
  Unread: { unread: true },
  Mentions: { mentioned: true },
  Archived: { archived: true },
  Browse: { open: true },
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

/** The list of conversations, or of those that match a search. It loads only the entries that change. */
export class Inbox {
  readonly query = signal("");
  readonly tab = signal<InboxTab>("All");
  /** Fires with the entries that have been loaded, listed or not. */
  readonly loads = new Listeners<readonly InboxEntry[]>();
  /** Marked as unread here, and not opened since. A late read mark must not undo that. */
  readonly keptUnread = new Set<string>();
  /** The last read mark that was sent for each conversation, until it is answered. */
  private readonly marking = new Map<string, Promise<void>>();
  /** Undefined until the first answer. */
  readonly view = signal<InboxView | undefined>(undefined);
  readonly error = signal<string | undefined>(undefined);
  /** The ids of the unread conversations, listed or not. */
  readonly unread = signal<ReadonlySet<string>>(new Set());
  /** The list as it is without a search or a filter. */
  private latest: InboxPage = { conversations: [] };
  /** The entries that are to be loaded again. */
  private stale: Set<string> | "all" = "all";
  private pages = 1;
  private readonly listing = new Throttle(REFRESH_GAP_MS, () => this.load());
  private readonly searching = new Throttle(REFRESH_GAP_MS, () => this.loadNarrowed());

  constructor(private readonly api: HttpApi) {}

  search(query: string): void {
    this.query.value = query;
    this.pages = 1;
    this.refreshView();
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
    this.reload(id);
  }

  /** `version` is the last that the person can have seen. */
  async choose(id: string, choices: Choices, version: number): Promise<void> {
    if (choices.markedUnread) this.keptUnread.add(id);
    await this.marking.get(id)?.catch(() => undefined);
    await this.api.choose(id, choices, version).catch((error: unknown) => {
      if (choices.markedUnread) this.keptUnread.delete(id);
      throw error;
    });
    this.reload(id);
  }

  showMore(): void {
    this.pages++;
    this.refreshView();
  }

  /** Loads everything again, after a time in which changes went unheard. */
  refresh(): void {
    this.stale = "all";
    this.listing.request();
  }

  reload(id: string): void {
    if (this.stale !== "all") this.stale.add(id);
    this.listing.request();
  }

  /** Puts a listed conversation on top, with what its open document shows. */
  advance(id: string, change: Partial<InboxEntry>): void {
    const entry = this.listed(id);
    const recency = this.latest.conversations[0]?.recency;
    if (entry) this.showLatest([{ ...entry, ...change, recency }, ...this.others([id])]);
  }

  /** Takes a conversation that was left out of the list, without waiting for the server. */
  drop(id: string): void {
    const view = this.view.value;
    this.view.value = view && { ...view, entries: view.entries.filter((entry) => entry.id !== id) };
    this.latest = { ...this.latest, conversations: this.others([id]) };
    this.unread.value = new Set([...this.unread.value].filter((other) => other !== id));
  }

  /** In the list as it is without a search or a filter. */
  listed(id: string): InboxEntry | undefined {
    return this.latest.conversations.find((entry) => entry.id === id);
  }

  entry(id: string): InboxEntry | undefined {
    return this.view.peek()?.entries.find((entry) => entry.id === id);
  }

  /** The ids of the latest conversations with this title. */
  titled(title: string): string[] {
    return this.latest.conversations
      .filter((entry) => (entry.title ?? "") === title)
      .map(({ id }) => id);
  }

  /** Those whom the list, searched or not, has in a conversation. They may not be everyone. */
  participantsOf(id: string): string[] | undefined {
    const entry = this.entry(id) ?? this.listed(id);
    return entry?.participants.map(({ address }) => address);
  }

  /** The version that was read last, if the conversation has unread messages, listed or not. */
  async unreadAfter(id: string, shownVersion: number): Promise<number | undefined> {
    const listed = this.entry(id);
    // The list may be older than what is shown, as after an outage.
    const isKnown = listed && (listed.unread > 0 || listed.version >= shownVersion);
    if (isKnown) return listed.unread > 0 ? listed.readVersion : undefined;
    const entry = await this.api.attention(id);
    return entry.readVersion < shownVersion ? entry.readVersion : undefined;
  }

  /** The last unread mention, by a source that is no older than what is shown. */
  async mentionIn(id: string, shownVersion: number): Promise<InboxEntry["mention"]> {
    const listed = this.entry(id);
    if (listed && listed.version >= shownVersion) return listed.mention;
    return (await this.api.attention(id)).mention;
  }

  /** The people in the conversations that are listed, the latest first. */
  people(): string[] {
    const entries = this.view.peek()?.entries ?? [];
    const present = entries.flatMap((it) =>
      it.participants.filter(({ address, status }) => !status && !isGroup(address)),
    );
    return [...new Set(present.map(({ address }) => address))];
  }

  close(): void {
    this.listing.cancel();
    this.searching.cancel();
  }

  private get isNarrowed(): boolean {
    return this.query.peek().trim() !== "" || this.tab.peek() !== "All";
  }

  private others(ids: readonly string[]): InboxEntry[] {
    return this.latest.conversations.filter(({ id }) => !ids.includes(id));
  }

  private refreshView(): void {
    if (this.isNarrowed) this.searching.request();
    else this.refresh();
  }

  private showLatest(conversations: readonly InboxEntry[]): void {
    this.latest = { ...this.latest, conversations };
    if (this.isNarrowed) return;
    const { next, partial } = this.latest;
    const more = Boolean(next);
    this.view.value = { query: "", tab: "All", entries: conversations, more, partial };
  }

  private async load(): Promise<void> {
    const { stale } = this;
    this.stale = new Set();
    if (this.isNarrowed) this.searching.request();
    try {
      if (stale === "all" || !(await this.loadSome([...stale]))) await this.loadAll();
      if (!this.isNarrowed) this.error.value = undefined;
    } catch (error) {
      this.stale = "all";
      this.error.value = describe(error);
      this.listing.retryIfPassing(error);
    }
  }

  /** False if it takes the whole list, as when one has gone from it. */
  private async loadSome(ids: readonly string[]): Promise<boolean> {
    const isOrdered = this.latest.conversations.every(({ recency }) => recency !== undefined);
    if (ids.length > MOST_ASKED_SINGLY || !isOrdered) return false;
    const entries = await Promise.all(ids.map((id) => this.api.entry(id))).catch(() => undefined);
    if (!entries) return false;
    const { conversations, next } = this.latest;
    const least = next ? (conversations.at(-1)?.recency ?? Infinity) : -Infinity;
    const merged = this.others(ids)
      .concat(entries.filter(({ archived, recency = 0 }) => !archived && recency >= least))
      .sort((a, b) => (b.recency ?? 0) - (a.recency ?? 0));
    const room = this.pages * PAGE_SIZE;
    // Only the server knows which comes after the last, or whether any does.
    if (next ? merged.length < conversations.length : merged.length > room) return false;
    const unread = [...this.unread.peek()].filter((id) => !ids.includes(id));
    batch(() => {
      this.showLatest(merged.slice(0, room));
      this.unread.value = new Set([...unread, ...unreadIn(entries)]);
    });
    this.loads.notify(entries);
    return true;
  }

  private async loadAll(): Promise<void> {
    const page = await this.api.inbox({ limit: this.pages * PAGE_SIZE });
    const listed = page.conversations.map(({ id }) => id);
    const unlisted = page.next ? [...this.unread.peek()].filter((id) => !listed.includes(id)) : [];
    this.latest = page;
    batch(() => {
      this.showLatest(page.conversations);
      this.unread.value = new Set([...unlisted, ...unreadIn(page.conversations)]);
    });
    this.loads.notify(page.conversations);
    if (!page.next) return;
    const { conversations } = await this.api.inbox({ unread: true, limit: MAX_UNREAD });
    this.unread.value = new Set(unreadIn(conversations));
    this.loads.notify(conversations);
  }

  private async loadNarrowed(): Promise<void> {
    const query = this.query.value.trim();
    const tab = this.tab.value;
    const wanted = () => query === this.query.value.trim() && tab === this.tab.value;
    if (!this.isNarrowed) return;
    try {
      const { conversations, next, partial } = await this.api.inbox(
        { ...FILTERS[tab], q: query || undefined, limit: this.pages * PAGE_SIZE },
        wanted,
      );
      if (!wanted()) return;
      this.view.value = { query, tab, entries: conversations, more: Boolean(next), partial };
      this.error.value = undefined;
    } catch (error) {
      this.error.value = describe(error);
      this.searching.retryIfPassing(error);
    }
  }
}

function unreadIn(entries: readonly InboxEntry[]): string[] {
  return entries.filter(isUnread).map(({ id }) => id);
}
