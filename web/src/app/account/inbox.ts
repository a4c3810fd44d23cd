import { signal } from "@preact/signals";
import type { HttpApi, InboxEntry } from "../../client";
import { describe } from "../ui/explanations";
import { Throttle } from "../ui/throttle";

const PAGE_SIZE = 40;
const REFRESH_GAP_MS = 500;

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

  /** The people in the conversations that are listed, the latest first. */
  people(): string[] {
    const entries = this.view.peek()?.entries ?? [];
    return [...new Set(entries.flatMap((it) => it.participants.map(({ address }) => address)))];
  }

  close(): void {
    this.throttle.cancel();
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
      this.view.value = { query, entries: page.conversations, more: Boolean(page.next) };
      this.error.value = undefined;
    } catch (error) {
      this.error.value = describe(error);
    }
  }
}
