import { signal } from "@preact/signals";
import type { HttpApi, RefusedText } from "../../client";
import type { DeviceStore } from "./device-store";

export type Recoverable = RefusedText & { readonly discard: () => Promise<void> };

/** Text that a host refused: what this device kept, and what the server kept while it was away. */
export class RefusedTexts {
  readonly all = signal<readonly Recoverable[]>([]);

  constructor(
    private readonly api: HttpApi,
    private readonly store: DeviceStore,
  ) {}

  async refresh(): Promise<void> {
    const here = await this.store.refusals();
    const there = await this.api.refused().catch(() => []);
    const copies = [
      ...here.map((kept) => ({
        ...kept,
        id: String(kept.writer),
        discard: () => this.store.discardRefusal(kept.writer),
      })),
      ...there.map((kept) => ({ ...kept, discard: () => this.api.discardRefused(kept.id) })),
    ].filter(({ text }) => text.trim() !== "");
    const same = Map.groupBy(copies, ({ conversation, text }) => `${conversation} ${text.trim()}`);
    this.all.value = [...same.values()]
      .flatMap((group) =>
        group.slice(0, 1).map((first) => ({ ...first, discard: () => this.discard(group) })),
      )
      .sort((a, b) => b.timeMs - a.timeMs);
  }

  private async discard(copies: readonly Recoverable[]): Promise<void> {
    await Promise.all(copies.map((copy) => copy.discard()));
    await this.refresh();
  }
}
