import { signal } from "@preact/signals";
import type { HttpApi, InboxEntry } from "../../client";
import { describe } from "../ui/toasts";
import { Throttle } from "../ui/throttle";

const PAGE_SIZE = 40;
const REFRESH_GAP_MS = 700;

export interface InboxView {
  readonly query: string;
  readonly entries: readonly InboxEntry[];
  readonly more: boolean;
}

/** The list of conversations, or of those that match a search, kept up to date. */
export class Inbox {
  readonly query = signal("");
  /** Undefined until the first answer. */
  readonly view = signal<InboxView | undefined>(undefined);
  readonly error = signal<string | undefined>(undefined);
  private pages = 1;
  private requests = 0;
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

  entry(id: string): InboxEntry | undefined {
    return this.view.peek()?.entries.find((entry) => entry.id === id);
  }

  close(): void {
    this.throttle.cancel();
  }

  private async load(): Promise<void> {
    const request = ++this.requests;
    const query = this.query.value.trim();
    const entries = new Map<string, InboxEntry>();
    let after: string | undefined;
    try {
      for (let pages = 0; pages < this.pages && (pages === 0 || after); pages++) {
        const page = await this.api.inbox({ q: query || undefined, after, limit: PAGE_SIZE });
        for (const entry of page.conversations) entries.set(entry.id, entry);
        after = page.next ?? undefined;
      }
      if (request !== this.requests) return;
      this.view.value = { query, entries: [...entries.values()], more: Boolean(after) };
      this.error.value = undefined;
    } catch (error) {
      this.error.value = describe(error);
    }
  }
}
