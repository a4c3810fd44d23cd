import { signal } from "@preact/signals";
import { type DBSchema, type IDBPDatabase, openDB } from "idb";
import type { Refusal, Submission, SubmissionStore } from "../../client";

const SCHEMA_VERSION = 1;

export type KeptRefusal = Refusal & { readonly timeMs: number };

interface Schema extends DBSchema {
  unsaved: {
    key: [writer: number, number: number];
    value: Submission & { readonly tab: string };
    indexes: { tab: string };
  };
  refused: { key: number; value: KeptRefusal };
}

/**
 * One account's unsaved deltas and refused text, in IndexedDB.
 *
 * Each delta belongs to the tab that wrote it, and each tab holds a Web Lock for as long as it
 * lives. The account's other tabs wait on that lock, so exactly one of them takes over the deltas of
 * a tab that was closed, reloaded or crashed.
 */
export class DeviceStore implements SubmissionStore {
  /** Set once a write has failed, as when the disk is full. */
  readonly failed = signal(false);
  private readonly prefix: string;
  private readonly tab: string;
  private readonly channel: BroadcastChannel;
  private readonly watched = new Set<string>();
  private readonly closing = new AbortController();
  private writesUnderWay = 0;

  private constructor(private readonly db: IDBPDatabase<Schema>) {
    this.prefix = `${db.name}/`;
    this.tab = this.prefix + crypto.randomUUID();
    this.channel = new BroadcastChannel(db.name);
  }

  static async open(address: string): Promise<DeviceStore> {
    const db = await openDB<Schema>(`lattice/${address}`, SCHEMA_VERSION, {
      upgrade(db) {
        db.createObjectStore("unsaved", { keyPath: ["writer", "number"] }).createIndex(
          "tab",
          "tab",
        );
        db.createObjectStore("refused", { keyPath: "writer" });
      },
    });
    const store = new DeviceStore(db);
    await new Promise<void>((granted) => {
      void navigator.locks.request(store.tab, () => {
        granted();
        return store.closed();
      });
    });
    return store;
  }

  /** Whether closing the tab now could lose a delta that the server lacks. */
  get atRisk(): boolean {
    return this.writesUnderWay > 0 || this.failed.value;
  }

  /** Hands over the deltas of every tab that has gone, now and from now on. */
  async adoptOrphans(adopt: (submissions: Submission[]) => void): Promise<void> {
    this.channel.onmessage = ({ data }) => this.watch(String(data), adopt);
    this.channel.postMessage(this.tab);
    const { held = [] } = await navigator.locks.query();
    for (const { name } of held) if (name?.startsWith(this.prefix)) this.watch(name, adopt);
    const index = this.db.transaction("unsaved").store.index("tab");
    let cursor = await index.openKeyCursor(null, "nextunique");
    for (; cursor; cursor = await cursor.continue()) this.watch(cursor.key, adopt);
  }

  add(submission: Submission): void {
    this.write(() => {
      const tx = this.db.transaction("unsaved", "readwrite");
      const put = tx.store.put({ ...submission, tab: this.tab });
      // Otherwise the commit waits for a reply to reach this tab, which may be closing.
      tx.commit();
      return [put, tx.done];
    });
  }

  saved(writer: number, number: number): void {
    // A delta left behind is only sent again, which changes nothing.
    this.db
      .delete("unsaved", IDBKeyRange.bound([writer, 0], [writer, number]))
      .catch(() => undefined);
  }

  refused(refusal: Refusal): void {
    const { writer, text } = refusal;
    this.write(() => {
      const tx = this.db.transaction(["unsaved", "refused"], "readwrite");
      return [
        tx.objectStore("unsaved").delete(IDBKeyRange.bound([writer, 0], [writer, Infinity])),
        text && tx.objectStore("refused").put({ ...refusal, timeMs: Date.now() }),
        tx.done,
      ];
    });
  }

  refusals(): Promise<KeptRefusal[]> {
    return this.db.getAll("refused");
  }

  discardRefusal(writer: number): Promise<void> {
    return this.db.delete("refused", writer);
  }

  close(): void {
    this.closing.abort();
    this.channel.close();
    this.db.close();
  }

  private write(requests: () => unknown[]): void {
    this.writesUnderWay++;
    // A promise's executor runs at once, which keeps the writes in order, and catches what it throws.
    void new Promise((resolve) => resolve(Promise.all(requests())))
      .catch(() => (this.failed.value = true))
      .finally(() => this.writesUnderWay--);
  }

  private watch(tab: string, adopt: (submissions: Submission[]) => void): void {
    if (tab === this.tab || this.watched.has(tab)) return;
    this.watched.add(tab);
    const { signal } = this.closing;
    navigator.locks
      .request(tab, { signal }, async () => {
        const submissions = await this.db.getAllFromIndex("unsaved", "tab", tab);
        if (submissions.length === 0 || signal.aborted) return;
        adopt(submissions);
        await this.closed();
      })
      .catch(() => (this.failed.value ||= !signal.aborted));
  }

  private closed(): Promise<unknown> {
    return new Promise((resolve) => this.closing.signal.addEventListener("abort", resolve));
  }
}
