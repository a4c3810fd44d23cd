import { signal } from "@preact/signals";
import { type DBSchema, type IDBPDatabase, type IDBPTransaction, openDB } from "idb";
import type { Refusal, Submission, SubmissionStore } from "../../client";

const SCHEMA_VERSION = 1;
/** Firefox asks the user about persistence, so that waits until there is something to lose. */
const UNSAVED_FOR_LONG_MS = 3000;

export type KeptRefusal = Refusal & { readonly timeMs: number };

interface Schema extends DBSchema {
  unsaved: {
    key: [writer: number, number: number];
    value: Submission & { readonly tab: string };
    indexes: { tab: string };
  };
  refused: { key: number; value: KeptRefusal };
}

type Transaction = IDBPTransaction<Schema, ["unsaved", "refused"], "readwrite">;

/**
 * One account's unsaved deltas and refused text, in IndexedDB.
 *
 * Each delta belongs to the tab that wrote it, and each tab holds a Web Lock for as long as it
 * lives. The account's other tabs wait on that lock, so exactly one of them takes over the deltas of
 * a tab that was closed, reloaded or crashed.
 *
 * Text is written through to the disk. What is typed during one write goes into the next, so a slow
 * disk makes the writes larger, and never builds up a queue.
 */
export class DeviceStore implements SubmissionStore {
  /** Set once a write has failed, as when the disk is full. */
  readonly failed = signal(false);
  /** Whether some text is not on the disk yet. */
  readonly writing = signal(false);
  private readonly prefix: string;
  private readonly tab: string;
  private readonly channel: BroadcastChannel;
  private readonly watched = new Set<string>();
  private readonly closing = new AbortController();
  private readonly waiting: ((tx: Transaction) => Promise<unknown>)[] = [];
  private waitingHasText = false;
  private writesUnderWay = 0;
  private unsavedTimer: ReturnType<typeof setTimeout> | undefined;

  private constructor(private readonly db: IDBPDatabase<Schema>) {
    this.prefix = `${db.name}/`;
    this.tab = this.prefix + crypto.randomUUID();
    this.channel = new BroadcastChannel(db.name);
    addEventListener("pagehide", () => void this.flush(), { signal: this.closing.signal });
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
    return this.writing.value || this.failed.value;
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
    this.keep((tx) => tx.objectStore("unsaved").put({ ...submission, tab: this.tab }));
    this.unsavedTimer ??= setTimeout(askToPersist, UNSAVED_FOR_LONG_MS);
  }

  saved(writer: number, number: number): void {
    this.write((tx) => tx.objectStore("unsaved").delete(deltasOf(writer, number)));
    clearTimeout(this.unsavedTimer);
    this.unsavedTimer = undefined;
  }

  refused(refusal: Refusal): void {
    const kept = { ...refusal, timeMs: Date.now() };
    this.keep((tx) =>
      Promise.all([
        tx.objectStore("unsaved").delete(deltasOf(kept.writer, Infinity)),
        kept.text && tx.objectStore("refused").put(kept),
      ]),
    );
  }

  refusals(): Promise<KeptRefusal[]> {
    return this.db.getAll("refused");
  }

  discardRefusal(writer: number): Promise<void> {
    return this.db.delete("refused", writer);
  }

  close(): void {
    void this.flush();
    this.closing.abort();
    this.channel.close();
    this.db.close();
  }

  private keep(request: (tx: Transaction) => Promise<unknown>): void {
    this.writing.value = this.waitingHasText = true;
    this.write(request);
  }

  private write(request: (tx: Transaction) => Promise<unknown>): void {
    if (this.waiting.push(request) === 1 && this.writesUnderWay === 0)
      queueMicrotask(() => void this.flush());
  }

  private async flush(): Promise<void> {
    if (this.waiting.length === 0) return;
    const requests = this.waiting.splice(0);
    // A saved delta that a power cut leaves behind is only sent again, which changes nothing.
    const durability = this.waitingHasText ? "strict" : "relaxed";
    this.waitingHasText = false;
    this.writesUnderWay++;
    try {
      const tx = this.db.transaction(["unsaved", "refused"], "readwrite", { durability });
      const results = requests.map((request) => request(tx));
      // Otherwise the commit waits for a reply to reach this tab, which may be closing.
      tx.commit();
      await Promise.all([...results, tx.done]);
    } catch {
      this.failed.value ||= durability === "strict";
    }
    if (--this.writesUnderWay > 0) return;
    this.writing.value = this.waitingHasText;
    void this.flush();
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

let askedToPersist = false;

/** Otherwise a browser that is short of space may drop the database without a word. */
function askToPersist(): void {
  if (!askedToPersist) void navigator.storage.persist().catch(() => false);
  askedToPersist = true;
}

function deltasOf(writer: number, lastNumber: number): IDBKeyRange {
  return IDBKeyRange.bound([writer, 0], [writer, lastNumber]);
}
