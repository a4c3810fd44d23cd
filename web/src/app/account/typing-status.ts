import { computed, signal } from "@preact/signals";
import type { Client, Wait } from "../../client";
import { uploads } from "../files/uploads";
import type { DeviceStore } from "./device-store";
import { SAVED, type TypingState, worstOf } from "./typing-state";

/** Most edits are saved, and most reconnections done, sooner than this. Saying more would flicker. */
export const PATIENCE_MS = 900;
const CHECK_MS = 150;
const MANY_WRITERS = 50;

/** Where all that one account has typed on this device is, in any conversation and any tab. */
export class TypingStatus {
  /** This tab's, one for each writer with unsaved edits, and for each file that is not in its message. */
  private readonly own = signal<readonly TypingState[]>([]);
  readonly all = computed(() => [
    ...this.own.value,
    ...[...this.store.tabs.states.value.values()].map((state) => ({
      ...state,
      inAnotherTab: true,
    })),
  ]);
  private readonly files = computed(() =>
    uploads.value
      .filter(({ label }) => label.address === this.address)
      .map(({ label: { conversation }, trouble }): TypingState => ({
        ...SAVED,
        place: trouble.value ? "unadded" : "uploading",
        conversation,
      })),
  );
  private readonly stops: (() => void)[];
  private reported = "";
  private timer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    private readonly address: string,
    private readonly client: Client,
    private readonly store: DeviceStore,
  ) {
    // Among very many writers, as when a crowd is invited, the timer is enough.
    const update = () => {
      if (this.own.peek().length < MANY_WRITERS) this.update();
    };
    this.stops = [
      client.saveChanges.subscribe(update),
      store.writes.subscribe(update),
      this.files.subscribe(update),
    ];
  }

  /** Whether closing the tab now could lose something that the server lacks. */
  get atRisk(): boolean {
    const { client, store } = this;
    return (
      store.hasUnwrittenRefusal ||
      (client.saveState === "device" && store.unwrittenSinceMs < Infinity)
    );
  }

  close(): void {
    clearTimeout(this.timer);
    for (const stop of this.stops) stop();
  }

  private update(): void {
    const { client, store } = this;
    const states = client
      .waits()
      .map((wait) => this.stateOf(wait))
      .concat(this.files.peek());
    if (store.failed && store.hasUnwrittenRefusal) states.push({ ...SAVED, place: "tab" });
    if (states.length > 0 && !this.timer) {
      this.timer = setTimeout(() => {
        this.timer = undefined;
        this.update();
      }, CHECK_MS);
    }
    const report = JSON.stringify(states);
    if (report === this.reported) return;
    this.reported = report;
    this.own.value = states;
    store.tabs.report(worstOf(states));
  }

  /** Judges each edit by its own age, so that steady typing cannot hide an outage. */
  private stateOf({ conversation, unsavedSinceMs, unsentSinceMs }: Wait): TypingState {
    const { failed, unwrittenSinceMs } = this.store;
    const overdue = (sinceMs: number) => performance.now() - sinceMs >= PATIENCE_MS;
    const [unsent, unwritten] = [unsentSinceMs < Infinity, unwrittenSinceMs < Infinity];
    const state = { conversation, unsent, moving: false };
    if (!overdue(unsavedSinceMs)) return { ...state, place: "saving" };
    if (!overdue(unsentSinceMs)) return { ...state, place: "held", moving: unsent };
    if (unwritten && failed) return { ...state, place: "tab" };
    if (overdue(unwrittenSinceMs)) return { ...state, place: "saving" };
    return { ...state, place: "device", moving: unwritten };
  }
}
