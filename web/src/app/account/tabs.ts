import { signal } from "@preact/signals";
import { Listeners } from "../../client";
import { SAVED, type TypingState } from "./typing-state";

type Post =
  | { readonly kind: "hello" | "refusals" | "adopted" | "taken"; readonly tab: string }
  | { readonly kind: "state"; readonly tab: string; readonly state: TypingState }
  | { readonly kind: "showing"; readonly tab: string; readonly conversation: string }
  | { readonly kind: "offer"; readonly tab: string; readonly to: string };

/** A tab that has gone may be reloading, and should get its own typing back, to show it in place. */
const RELOAD_MS = 2000;
const LOOK_MS = 250;

/** For a tab that has stored typing and has not said where it is, as when it hangs or is suspended. */
const ASKED: TypingState = { place: "saving", unsent: true, moving: false };
const SILENT: TypingState = { ...ASKED, place: "device" };

/** Takes over what a tab left behind. Returns whether there was anything. */
type Adopt = (tab: string) => Promise<boolean>;

/**
 * The tabs that one account has open in this browser. Each holds a Web Lock for as long as it
 * lives. The others take that lock once it is free, so exactly one of them takes over from a tab that
 * was closed, reloaded or crashed. A tab that has typing for a conversation which only another shows, hands it over.
 */
export class Tabs {
  readonly own: string;
  /** Where each other tab's typing is. */
  readonly states = signal<ReadonlyMap<string, TypingState>>(new Map());
  /** Fires when another tab has kept or discarded refused text. */
  readonly refusalChanges = new Listeners();
  /** Fires when another tab shows a conversation, and so wants the typing that waits for it. */
  readonly wants = new Listeners<{ readonly tab: string; readonly conversation: string }>();
  private readonly shown = new Set<string>();
  private readonly channel: BroadcastChannel;
  private readonly watched = new Set<string>();
  /** The names whose typing this tab has taken over, and so answers for. */
  private readonly adopted = new Set<string>();
  private readonly closing = new AbortController();
  private state = SAVED;
  /** The names whose locks will be held in a moment. One look serves all that are watched. */
  private nextLook: Promise<string[]> | undefined;

  constructor(
    private readonly group: string,
    private readonly adopt: Adopt,
  ) {
    this.own = this.newName();
    this.channel = new BroadcastChannel(`${group}/tabs`);
  }

  static async living(group: string): Promise<string[]> {
    const { held = [] } = await navigator.locks.query();
    return held.flatMap(({ name }) => (name?.startsWith(`${group}/`) ? [name] : []));
  }

  /** `earlier` names tabs that may have left something behind. */
  async join(earlier: readonly string[]): Promise<void> {
    await new Promise<void>((granted) => {
      void navigator.locks.request(this.own, () => {
        granted();
        return this.closed();
      });
    });
    this.channel.onmessage = ({ data }) => this.hear(data as Post);
    this.states.value = new Map(earlier.map((tab) => [tab, ASKED]));
    setTimeout(() => this.noteSilence(), RELOAD_MS);
    this.greet();
    for (const tab of await Tabs.living(this.group)) this.watch(tab);
    for (const tab of earlier) this.watch(tab, 0);
  }

  report(state: TypingState): void {
    this.state = state;
    this.post({ kind: "state", tab: this.own, state });
  }

  /** One that no tab has, so what is stored under it can be adopted at once. */
  newName(): string {
    return `${this.group}/${crypto.randomUUID()}`;
  }

  show(conversation: string): void {
    this.shown.add(conversation);
    this.post({ kind: "showing", tab: this.own, conversation });
  }

  hide(conversation: string): void {
    this.shown.delete(conversation);
  }

  /** Asks the others what they show. */
  greet(): void {
    this.post({ kind: "hello", tab: this.own });
  }

  /** Lets one tab adopt what is stored under a name. If it does not, any may. */
  offer(name: string, to: string): void {
    this.post({ kind: "offer", tab: name, to });
    this.watch(name);
  }

  reportRefusals(): void {
    this.post({ kind: "refusals", tab: this.own });
  }

  close(): void {
    this.closing.abort();
    this.channel.close();
  }

  private post(post: Post): void {
    if (!this.closing.signal.aborted) this.channel.postMessage(post);
  }

  private hear(post: Post): void {
    this.watch(post.tab, post.kind === "offer" && post.to === this.own ? 0 : RELOAD_MS);
    if (post.kind === "hello") {
      this.report(this.state);
      for (const tab of this.adopted) this.post({ kind: "taken", tab });
    }
    if (post.kind === "hello" || post.kind === "adopted")
      for (const id of this.shown) this.show(id);
    if (post.kind === "showing") this.wants.notify(post);
    if (post.kind === "state")
      this.states.value = new Map(this.states.value).set(post.tab, post.state);
    if (post.kind === "refusals") this.refusalChanges.notify();
    if (post.kind === "adopted" || post.kind === "taken") this.forget(post.tab);
  }

  private watch(tab: string, delayMs = RELOAD_MS): void {
    if (tab === this.own || this.watched.has(tab)) return;
    this.watched.add(tab);
    const takeOver = async () => {
      const adopted = await this.adopt(tab);
      this.forget(tab);
      this.watched.delete(tab);
      if (!adopted) return;
      this.watched.add(tab);
      this.adopted.add(tab);
      this.post({ kind: "adopted", tab });
      await this.closed();
    };
    // After a failure the deltas stay on the disk, for the next tab.
    this.onceFree(tab, delayMs, takeOver).catch(() => undefined);
  }

  /** It never queues: a lock that is granted to a stopped tab is kept from all the others. */
  private async onceFree(tab: string, delayMs: number, act: () => Promise<void>): Promise<void> {
    const { signal } = this.closing;
    const actIfGranted = async (lock: Lock | null) => {
      signal.throwIfAborted();
      if (lock) await act();
      return lock !== null;
    };
    for (let held = await Tabs.living(this.group); !signal.aborted; held = await this.lookSoon()) {
      if (held.includes(tab)) continue;
      await pause(delayMs);
      if (await navigator.locks.request(tab, { ifAvailable: true }, actIfGranted)) return;
    }
  }

  private lookSoon(): Promise<string[]> {
    return (this.nextLook ??= pause(LOOK_MS).then(() => {
      this.nextLook = undefined;
      return Tabs.living(this.group);
    }));
  }

  private noteSilence(): void {
    const states = [...this.states.value];
    this.states.value = new Map(states.map(([tab, it]) => [tab, it === ASKED ? SILENT : it]));
  }

  private forget(tab: string): void {
    this.states.value = new Map([...this.states.value].filter(([other]) => other !== tab));
  }

  private closed(): Promise<unknown> {
    const { signal } = this.closing;
    return new Promise((resolve) =>
      signal.aborted ? resolve(undefined) : signal.addEventListener("abort", resolve),
    );
  }
}

function pause(ms: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, ms));
}
