import { computed, signal } from "@preact/signals";
import type { HttpApi, Refusal, RefusedText } from "../../client";
import type { DeviceStore, KeptRefusal } from "./device-store";

export type Recoverable = RefusedText & { readonly discard: () => Promise<unknown> };

/** Text that a host refused: what this device kept, and what the server kept while it was away. */
export class RefusedTexts {
  /** Newest first. Text that both have kept is listed once. */
  readonly all = computed(() => {
    const copies = [...this.onDevice.value, ...this.onServer.value].filter(({ text }) =>
      text.trim(),
    );
    const same = Map.groupBy(copies, ({ conversation, text }) => `${conversation} ${text.trim()}`);
    return [...same.values()]
      .flatMap((group) => {
        const discard = () => Promise.all(group.map((copy) => copy.discard()));
        return group.slice(0, 1).map((first): Recoverable => ({ ...first, discard }));
      })
      .sort((a, b) => b.timeMs - a.timeMs);
  });

  private readonly onDevice = signal<readonly Recoverable[]>([]);
  private readonly onServer = signal<readonly Recoverable[]>([]);

  constructor(
    private readonly api: HttpApi,
    private readonly store: DeviceStore,
  ) {}

  async loadFromDevice(): Promise<void> {
    for (const kept of await this.store.refusals()) this.keep(kept);
  }

  /** If the server cannot be asked, the next connection asks again. */
  async loadFromServer(): Promise<void> {
    const list = await this.api.refused().catch(() => undefined);
    const discard = (id: string) => this.api.discardRefused(id).then(() => this.loadFromServer());
    if (list)
      this.onServer.value = list.map((kept) => ({ ...kept, discard: () => discard(kept.id) }));
  }

  /** Shows it at once, so that the page never calls it saved in between. */
  add(refusal: Refusal): void {
    this.keep({ ...refusal, timeMs: Date.now() });
    void this.loadFromServer();
  }

  private keep(kept: KeptRefusal): void {
    const id = String(kept.writer);
    const discard = () => {
      this.onDevice.value = this.onDevice.value.filter((other) => other.id !== id);
      return this.store.discardRefusal(kept.writer);
    };
    this.onDevice.value = [...this.onDevice.value, { ...kept, id, discard }];
  }
}
