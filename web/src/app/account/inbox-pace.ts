import type { Client, InboxEntry, InboxNews } from "../../client";
import { Backoff } from "../ui/backoff";
import { type Inbox, isUnread } from "./inbox";

export const ENTRY_GAPS = { firstMs: 1000, longestMs: 30_000 };

/** A conversation of which the server has told a change, and so tells no more until it is asked. */
interface Heard {
  readonly backoff: Backoff;
  state: "resting" | "parked" | "listening";
  /** Whether a change has been told since its entry was last asked for. */
  isStale: boolean;
  timer?: ReturnType<typeof setTimeout>;
  /** Its latest entry, which the list may not have. */
  entry?: InboxEntry;
}

/**
 * Decides when a changing conversation's entry is loaded again: at once, then ever more rarely, and
 * not at all while that would show nothing. What concerns the account personally never waits.
 */
export class InboxPace {
  private readonly heard = new Map<string, Heard>();
  /** The conversations on screen, whose entries follow their documents. */
  private readonly followed = new Set<{ readonly id: string; hasMarked: boolean }>();

  constructor(
    private readonly client: Client,
    private readonly inbox: Inbox,
  ) {
    inbox.loads.subscribe((entries) => {
      for (const entry of entries) {
        const heard = this.heard.get(entry.id);
        if (heard) heard.entry = entry;
      }
      this.reconsider();
    });
  }

  hear({ conversation: id, changed, personal, read }: InboxNews): void {
    if (personal) this.forget(id);
    const isOwnMark = this.isFollowed(id) && !this.inbox.listed(id)?.mention;
    if (personal || (read && !isOwnMark)) this.inbox.reload(id);
    else if (read) for (const it of this.followed) it.hasMarked ||= it.id === id;
    if (!changed || personal) return;
    const heard = this.heard.get(id) ?? {
      backoff: new Backoff(ENTRY_GAPS),
      state: "listening",
      isStale: true,
    };
    this.heard.set(id, heard);
    heard.isStale = true;
    if (heard.state !== "resting") this.goOn(id, heard);
  }

  /** The caller keeps this entry up to date, until it calls what is returned. */
  follow(id: string): () => void {
    const following = { id, hasMarked: false };
    this.followed.add(following);
    return () => {
      this.followed.delete(following);
      if (following.hasMarked) this.inbox.reload(id);
      this.reconsider();
    };
  }

  /** More news may be of use now, as when the tab is shown again. */
  reconsider(): void {
    for (const [id, heard] of this.heard) {
      if (heard.state === "parked") this.goOn(id, heard);
      else if (heard.state === "listening" && heard.backoff.isFresh) this.heard.delete(id);
    }
  }

  /** A new connection tells the next change of all. Returns those of which one may have been kept back. */
  reset(): string[] {
    const ids = [...this.heard.keys()];
    for (const id of ids) this.forget(id);
    return ids;
  }

  private forget(id: string): void {
    clearTimeout(this.heard.get(id)?.timer);
    this.heard.delete(id);
  }

  private goOn(id: string, heard: Heard): void {
    if (!this.wantsMore(id, this.inbox.listed(id) ?? heard.entry)) {
      heard.state = "parked";
    } else if (heard.isStale) {
      heard.state = "resting";
      heard.isStale = false;
      heard.timer = setTimeout(() => this.goOn(id, heard), heard.backoff.next());
      this.inbox.reload(id);
    } else {
      heard.state = "listening";
      this.client.hearAgain(id);
    }
  }

  /** A hidden tab shows only how many conversations are unread. */
  private wantsMore(id: string, entry: InboxEntry | undefined): boolean {
    if (!entry) return true;
    if (entry.muted && entry.archived) return false;
    if (document.hidden) return !entry.muted && !isUnread(entry);
    return !this.isFollowed(id);
  }

  private isFollowed(id: string): boolean {
    return [...this.followed].some((it) => it.id === id) && this.inbox.listed(id) !== undefined;
  }
}
