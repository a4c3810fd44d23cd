import { signal } from "@preact/signals";
import {
  Listeners,
  type Refusal,
  type Submission,
  type SubmissionStore,
  typedText,
} from "../../client";
import {
  type DeviceDatabase,
  type KeptRefusal,
  openDatabase,
  tabsWithDeltas,
} from "./device-database";
import { LastWords } from "./last-words";
import { Tabs } from "./tabs";
import { listUndone } from "./undone";
import { AccessChanges, nextTurn } from "./turns";

/** Firefox asks the user about persistence, so that waits until there is something to lose. */
const UNSAVED_FOR_LONG_MS = 3000;
const RETRY_MS = 1000;
const HUNG_MS = 2000;
const HUNG_READ_MS = 10_000;

/**
 * One account's unsaved deltas and refused text on this device. Each delta belongs to the tab that
 * wrote it, until another adopts it.
 *
 * Text is written through to the disk. What is typed during one write goes into the next, so a slow
 * disk makes the writes larger, and never builds up a queue. A write that fails is tried again, and
 * the store outlives its session until one succeeds.
 */
export class DeviceStore implements SubmissionStore {
  /** By address: stores whose session has ended, and that have text which the disk would not take. */
  static readonly stranded = signal<ReadonlyMap<string, DeviceStore>>(new Map());

  readonly tabs: Tabs;
  readonly refusals = signal<readonly KeptRefusal[]>([]);
  /** Fires when a write has ended. */
  readonly writes = new Listeners();
  readonly shared = {
    nextTurn,
    othersLastChange: () => this.changes.lastOfOthers(),
    unanswered: (id: string) => this.unanswered(id),
  };
  /** Whether the last write of text failed, as when the disk is full. */
  failed = false;
  /** This tab's deltas, by writer and number. */
  private readonly deltas = new Map<number, Map<number, Submission>>();
  /** Each with the time when it came, oldest first. */
  private readonly unwritten = new Map<Submission | KeptRefusal, number>();
  /** By writer: the deltas up to this number are to be deleted. */
  private readonly answered = new Map<number, number>();
  private readonly lastWords: LastWords;
  private readonly changes = new AccessChanges();
  private readonly closing = new AbortController();
  /** Set while a session uses the store. */
  private send: ((submissions: Submission[]) => void) | undefined;
  private inUse = true;
  private writing = false;
  /** A write that begins as the browser closes the database may never end. */
  private abandonWrite: (() => void) | undefined;
  /** A read that has yet to begin. Each person who is invited asks for one, so they share it. */
  private nextRead: Promise<Submission[]> | undefined;
  private unsavedTimer: ReturnType<typeof setTimeout> | undefined;

  private constructor(
    private readonly address: string,
    private db: DeviceDatabase,
  ) {
    this.lastWords = new LastWords(address);
    this.tabs = new Tabs(db.name, (tab) => this.adopt(tab));
    this.tabs.refusalChanges.subscribe(() => void this.loadRefusals().catch(() => undefined));
    const { signal } = this.closing;
    db.addEventListener("close", () => void this.reopen());
    addEventListener("beforeunload", (event) => !this.inUse && event.preventDefault(), { signal });
  }

  static async open(address: string): Promise<DeviceStore> {
    const stranded = DeviceStore.stranded.value.get(address);
    if (stranded) {
      stranded.inUse = true;
      stranded.setStranded(false);
      return stranded;
    }
    const store = new DeviceStore(address, await openDatabase(address));
    await store.loadRefusals();
    const withLastWords = store.lastWords.all().map(({ tab }) => tab);
    const lastChange = store.changes.lastOfOthers();
    const withDeltas = await tabsWithDeltas(store.db);
    if (withDeltas.length === 0) store.changes.passOver(lastChange);
    await store.tabs.join([...withDeltas, ...withLastWords]);
    return store;
  }

  /** When the oldest delta came that is not on the disk yet, or Infinity. */
  get unwrittenSinceMs(): number {
    for (const [entry, sinceMs] of this.unwritten) if ("bytes" in entry) return sinceMs;
    return Infinity;
  }

  /** Whether some refused text is not on the disk yet. */
  get hasUnwrittenRefusal(): boolean {
    return this.refusals.peek().some((kept) => this.unwritten.has(kept));
  }

  /** All that this tab has and the host lacks, for people to copy. */
  text(): string {
    const texts = [...this.deltas.values()].map((deltas) => typedText([...deltas.values()]));
    const refused = this.refusals.peek().filter((kept) => this.unwritten.has(kept));
    return [...refused.map(({ text }) => text), ...texts].filter(Boolean).join("\n\n");
  }

  /** Hands over the deltas of earlier sessions and of every tab that has gone, now and from now on. */
  resendThrough(send: (submissions: Submission[]) => void): void {
    this.send = send;
    send([...this.deltas.values()].flatMap((deltas) => [...deltas.values()]));
  }

  add(submission: Submission): void {
    const replaced = this.deltas.get(submission.writer)?.get(submission.number);
    if (replaced) this.unwritten.delete(replaced);
    this.own(submission);
    this.changes.note(submission);
    this.unwritten.set(submission, performance.now());
    this.writeSoon();
    this.unsavedTimer ??= setTimeout(askToPersist, UNSAVED_FOR_LONG_MS);
  }

  /** It gives up on a disk that hangs, which must not keep typing from the server. */
  written(): Promise<void> {
    const sinceMs = performance.now();
    if (this.failed || this.unwrittenSinceMs > sinceMs) return Promise.resolve();
    return new Promise((resolve) => {
      const settle = () => {
        clearTimeout(timer);
        unsubscribe();
        resolve();
      };
      const timer = setTimeout(settle, HUNG_MS);
      const unsubscribe = this.writes.subscribe(() => {
        if (this.failed || this.unwrittenSinceMs > sinceMs) settle();
      });
    });
  }

  saved(writer: number, number: number): void {
    this.drop(writer, number);
    clearTimeout(this.unsavedTimer);
    this.unsavedTimer = undefined;
  }

  refused(refusal: Refusal): void {
    this.drop(refusal.writer, Infinity);
    const kept = { ...refusal, undone: listUndone(refusal), timeMs: Date.now() };
    if (!kept.text && kept.undone.length === 0) return;
    for (const earlier of this.refusals.peek())
      if (earlier.writer === kept.writer) this.unwritten.delete(earlier);
    this.unwritten.set(kept, performance.now());
    this.refusals.value = [...this.refusalsBut(kept.writer), kept];
  }

  /** Keeps the refusal for the next tab, in case this one goes. Returns how to take it back. */
  refuseIfGone(refusal: Refusal): () => void {
    this.lastWords.add({ tab: this.tabs.own, refusal });
    return () => this.lastWords.remove(refusal.writer);
  }

  /** Removes a writer's deltas that were never sent. */
  takeBack(writer: number): void {
    this.saved(writer, Infinity);
  }

  /** Leaves these deltas on the disk for another tab to adopt. If that fails, they stay this one's. */
  async handOver(submissions: readonly Submission[], to: string): Promise<void> {
    const parcel = this.tabs.newName();
    for (const { writer, number } of submissions) {
      const stored = this.deltas.get(writer)?.get(number);
      if (stored) this.unwritten.delete(stored);
    }
    for (const { writer } of submissions) this.deltas.delete(writer);
    try {
      const tx = this.db.transaction("unsaved", "readwrite", { durability: "strict" });
      const puts = submissions.map((it) => tx.store.put({ ...it, tab: parcel }));
      await Promise.all([tx.done, ...puts]);
      this.tabs.offer(parcel, to);
    } catch {
      for (const submission of submissions) this.add(submission);
      this.send?.([...submissions]);
    }
  }

  async discardRefusals(writers: ReadonlySet<number>): Promise<void> {
    for (const kept of this.refusals.value)
      if (writers.has(kept.writer)) this.unwritten.delete(kept);
    const tx = this.db.transaction("refused", "readwrite");
    await Promise.all([tx.done, ...[...writers].map((writer) => tx.store.delete(writer))]);
    this.refusals.value = this.refusals.value.filter((kept) => !writers.has(kept.writer));
    this.tabs.reportRefusals();
  }

  /** The page is going, so this cannot wait for a write that is under way. */
  writeNow(): void {
    // An empty write would only make the next one wait, and the browser drops those that wait.
    if (this.unwritten.size + this.answered.size > 0) void this.write();
  }

  /** The session has ended. */
  release(): void {
    this.inUse = false;
    this.send = undefined;
    this.closeOnceWritten();
  }

  /** The browser has closed the database, and may have emptied it. Writes fail until it is back. */
  private async reopen(): Promise<void> {
    const deltas = [...this.deltas.values()].flatMap((byNumber) => [...byNumber.values()]);
    for (const entry of [...deltas, ...this.refusals.peek()])
      if (!this.unwritten.has(entry)) this.unwritten.set(entry, performance.now());
    this.abandonWrite?.();
    this.writeSoon();
    while (!this.closing.signal.aborted) {
      const db = await openDatabase(this.address).catch(() => undefined);
      if (db) {
        db.addEventListener("close", () => void this.reopen());
        this.db = db;
        return;
      }
      await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
    }
  }

  /** Of all tabs, living or gone. It gives up on a disk that hangs. */
  private async unanswered(conversation: string): Promise<Submission[]> {
    const stored = await (this.nextRead ??= Promise.resolve().then(() => {
      this.nextRead = undefined;
      return Promise.race([
        // A change is sent only after this, and so never while the disk has an invitation that it replaces.
        this.written().then(() => this.db.getAll("unsaved")),
        new Promise<[]>((resolve) => setTimeout(resolve, HUNG_READ_MS, [])),
      ]);
    }));
    return stored.filter(
      (it) => it.conversation === conversation && it.number > (this.answered.get(it.writer) ?? 0),
    );
  }

  private refusalsBut(writer: number): KeptRefusal[] {
    return this.refusals.value.filter((kept) => kept.writer !== writer);
  }

  private async loadRefusals(): Promise<void> {
    const stored = await this.db.getAll("refused");
    const unwritten = this.refusals.value.filter((kept) => this.unwritten.has(kept));
    this.refusals.value = [...stored, ...unwritten];
  }

  private async adopt(tab: string): Promise<boolean> {
    const submissions = await this.db.getAllFromIndex("unsaved", "tab", tab);
    for (const submission of submissions) this.own(submission);
    this.send?.(submissions);
    for (const left of this.lastWords.all()) if (left.tab === tab) this.refused(left.refusal);
    return submissions.length > 0;
  }

  private own(submission: Submission): void {
    const deltas = this.deltas.get(submission.writer) ?? new Map<number, Submission>();
    this.deltas.set(submission.writer, deltas.set(submission.number, submission));
  }

  private drop(writer: number, lastNumber: number): void {
    const deltas = this.deltas.get(writer);
    for (const [number, submission] of deltas ?? []) {
      if (number > lastNumber) break;
      deltas?.delete(number);
      this.unwritten.delete(submission);
    }
    if (deltas?.size === 0) this.deltas.delete(writer);
    this.answered.set(writer, lastNumber);
    this.writeSoon();
  }

  private writeSoon(): void {
    if (this.writing) return;
    this.writing = true;
    queueMicrotask(() => void this.writeAll());
  }

  private async writeAll(): Promise<void> {
    while (this.unwritten.size + this.answered.size > 0) {
      const written = await new Promise<boolean>((resolve) => {
        this.abandonWrite = () => resolve(false);
        void this.write().then(resolve);
      });
      this.writes.notify();
      if (written) continue;
      if (this.unwritten.size === 0) break;
      this.closeOnceWritten();
      await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
    }
    this.writing = false;
    this.closeOnceWritten();
  }

  private async write(): Promise<boolean> {
    const [entries, answered] = [[...this.unwritten.keys()], [...this.answered]];
    // A saved delta that a power cut leaves behind is only sent again, which changes nothing.
    const durability = entries.length > 0 ? "strict" : "relaxed";
    const requests: Promise<unknown>[] = [];
    try {
      const tx = this.db.transaction(["unsaved", "refused"], "readwrite", { durability });
      const [unsaved, refused] = [tx.objectStore("unsaved"), tx.objectStore("refused")];
      requests.push(tx.done);
      for (const entry of entries)
        requests.push(
          "bytes" in entry ? unsaved.put({ ...entry, tab: this.tabs.own }) : refused.put(entry),
        );
      for (const [writer, number] of answered)
        requests.push(unsaved.delete(IDBKeyRange.bound([writer, 0], [writer, number])));
      // Otherwise the commit waits for a reply to reach this tab, which may be closing.
      tx.commit();
      await Promise.all(requests);
    } catch {
      await Promise.allSettled(requests);
      this.failed ||= entries.length > 0;
      return false;
    }
    this.failed &&= entries.length === 0;
    for (const entry of entries) this.unwritten.delete(entry);
    for (const [writer, number] of answered)
      if (this.answered.get(writer) === number) this.answered.delete(writer);
    const refusals = entries.filter((entry) => "text" in entry);
    for (const { writer } of refusals) this.lastWords.remove(writer);
    if (refusals.length > 0) this.tabs.reportRefusals();
    return true;
  }

  private closeOnceWritten(): void {
    if (this.inUse) return;
    this.setStranded(this.unwritten.size > 0);
    if (this.unwritten.size > 0) {
      if (this.failed) this.tabs.report({ place: "tab", unsent: true, moving: false });
    } else if (!this.writing) {
      this.closing.abort();
      this.tabs.close();
      this.db.close();
    }
  }

  private setStranded(stranded: boolean): void {
    const others = [...DeviceStore.stranded.value].filter(([, store]) => store !== this);
    DeviceStore.stranded.value = new Map(stranded ? [...others, [this.address, this]] : others);
  }
}

let askedToPersist = false;

/** Otherwise a browser that is short of space may drop the database without a word. */
function askToPersist(): void {
  if (!askedToPersist) void navigator.storage.persist().catch(() => false);
  askedToPersist = true;
}
