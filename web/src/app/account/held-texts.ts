import { computed, signal } from "@preact/signals";
import type { Client, HeldText, HttpApi, InboxNews } from "../../client";
import { Throttle } from "../ui/throttle";
import type { RefusedTexts } from "./refused-texts";
import type { TypingState } from "./typing-state";
import { PATIENCE_MS } from "./typing-status";

/** The server does not announce every answer, as when the account has left that conversation. */
const RECHECK_MS = 10_000;

type Extent = Readonly<Record<number, number>>;

/** What the account's server holds for absent hosts, of edits that were not made in this tab. */
export class HeldTexts {
  readonly all = computed(() =>
    this.lasting.value.filter(({ writer }) => !this.ownWriters.value.has(writer)),
  );
  readonly withText = computed(() => this.all.value.filter(({ text }) => text.trim() !== ""));
  readonly states = computed(() =>
    this.all.value.map(({ conversation }): TypingState => ({
      place: "held",
      moving: false,
      unsent: false,
      conversation,
    })),
  );
  /** Whether the server holds more than has been asked for. */
  readonly more = signal(false);
  /** The conversations whose held edits this device has been told not to wait for. */
  readonly aside = signal<readonly string[]>([]);

  private readonly lasting = signal<readonly HeldText[]>([]);
  /** This tab shows their typing itself. */
  private readonly ownWriters = signal<ReadonlySet<number>>(new Set());
  /** The last delta of each item in the answer before. Undefined until the first. */
  private numbers: ReadonlyMap<string, number> | undefined;
  private ownAside = "[]";
  private pages = 1;
  private timer: ReturnType<typeof setTimeout> | undefined;
  private readonly throttle = new Throttle(PATIENCE_MS, () => this.load());
  private readonly stop: () => void;

  constructor(
    private readonly address: string,
    private readonly api: HttpApi,
    private readonly refused: RefusedTexts,
    private readonly client: Client,
  ) {
    this.stop = client.saveChanges.subscribe(() => {
      this.noteOwnWriters();
      this.noteOwnAside();
    });
    addEventListener("storage", this.loadAside);
    this.loadAside();
  }

  /** It lasts until nothing is held there, or more than is now. */
  setAside(conversation: string): void {
    const extents = this.asideExtents();
    extents.delete(conversation);
    this.storeAside([...this.aside.peek(), conversation], extents);
    this.refresh();
  }

  refresh(): void {
    this.throttle.request();
  }

  /** A tab with edits of its own there expects them to be held, and so is in no hurry. */
  hear({ conversation, held }: InboxNews): void {
    const isExpected = this.client.waits().some((wait) => wait.conversation === conversation);
    if (held && !isExpected) this.refresh();
    else if (held) this.timer ??= setTimeout(() => this.refresh(), RECHECK_MS);
    this.noteChange(conversation);
  }

  /** What was held there may have been saved. */
  noteChange(id: string): void {
    if (this.all.peek().some(({ conversation }) => conversation === id)) this.refresh();
  }

  showMore(): void {
    this.pages++;
    this.numbers = undefined;
    this.refresh();
  }

  close(): void {
    this.stop();
    removeEventListener("storage", this.loadAside);
    this.throttle.cancel();
    clearTimeout(this.timer);
  }

  private get asideKey(): string {
    return `lattice.1.aside.${this.address}`;
  }

  private readonly loadAside = (event?: StorageEvent): void => {
    if (!event || event.key === this.asideKey)
      this.aside.value = JSON.parse(localStorage.getItem(this.asideKey) ?? "[]") as string[];
  };

  /** By conversation and writer, the last delta that was set aside. A page of 0.6.0 stored none. */
  private asideExtents(): Map<string, Extent> {
    const stored = localStorage.getItem(`${this.asideKey}.extents`);
    return new Map(JSON.parse(stored ?? "[]") as [string, Extent][]);
  }

  private reviewAside(ids: readonly string[], listed: readonly HeldText[], isAll: boolean): void {
    const extents = this.asideExtents();
    const ended = ids.filter((id) => {
      const held = listed.filter(({ conversation }) => conversation === id);
      if (held.length === 0) return isAll;
      const extent = extents.get(id) ?? Object.fromEntries(held.map((it) => [it.writer, it.last]));
      extents.set(id, extent);
      return held.some(({ writer, last }) => last > (extent[writer] ?? 0));
    });
    for (const id of ended) extents.delete(id);
    const rest = this.aside.peek().filter((id) => !ended.includes(id));
    this.storeAside(rest, extents);
  }

  /** This tab's own edits bring no news when they are saved, and late news when they are held. */
  private noteOwnAside(): void {
    if (this.aside.peek().length === 0) return;
    const waits = this.client.waits().filter((it) => this.aside.peek().includes(it.conversation));
    const ownAside = JSON.stringify(waits);
    if (ownAside !== this.ownAside) this.refresh();
    this.ownAside = ownAside;
  }

  private storeAside(conversations: readonly string[], extents: Map<string, Extent>): void {
    this.aside.value = conversations;
    try {
      localStorage.setItem(`${this.asideKey}.extents`, JSON.stringify([...extents]));
      localStorage.setItem(this.asideKey, JSON.stringify(conversations));
    } catch {
      // Storage is full, so it holds only in this tab.
    }
  }

  private noteOwnWriters(): void {
    const known = this.ownWriters.peek();
    const added = this.client.waits().filter(({ writer }) => !known.has(writer));
    if (added.length > 0)
      this.ownWriters.value = new Set([...known, ...added.map(({ writer }) => writer)]);
  }

  private async load(): Promise<void> {
    const answered = await this.ask().then(
      () => true,
      () => false,
    );
    clearTimeout(this.timer);
    this.timer = undefined;
    if (!answered || this.all.peek().length > 0)
      this.timer = setTimeout(() => this.refresh(), RECHECK_MS);
  }

  private async ask(): Promise<void> {
    const listed: HeldText[] = [];
    const wereAside = this.aside.peek();
    let after: string | undefined;
    for (let pages = 0; pages === 0 || (after && pages < this.pages); pages++) {
      const page = await this.api.held(after);
      listed.push(...page.held);
      after = page.next;
    }
    if (wereAside.length > 0) this.reviewAside(wereAside, listed, !after);
    const others = listed.filter(({ writer }) => !this.ownWriters.peek().has(writer));
    const before = this.numbers;
    // Every keystroke is held for a moment, so an edit counts once it has been seen to wait.
    const lasting = others.filter(({ id, first }) => !before || first <= (before.get(id) ?? 0));
    const numbers = new Map(others.map(({ id, last }) => [id, last]));
    // What is no longer held may have been refused, and must not seem saved meanwhile.
    const hasEnded = this.all.peek().some(({ id }) => !numbers.has(id));
    if (hasEnded && !(await this.refused.loadFromServer()))
      throw new Error("Its fate is not known.");
    if (others.length > (before ? lasting.length : 0)) this.refresh();
    this.numbers = numbers;
    this.lasting.value = lasting;
    this.more.value = Boolean(after);
  }
}
