import { computed, signal } from "@preact/signals";
import type { HttpApi, RefusedText } from "../../client";
import type { DeviceStore } from "./device-store";
import type { Errands } from "./errands";

const RETRY_MS = 2000;

/** With what else the refusal undid, if this device saw it. */
export type Refused = RefusedText & { readonly undone?: readonly string[] };

/** Text that a host refused: what this device kept, and what the server kept while it was away. */
export class RefusedTexts {
  /** Under the ids that the server gives them: `host:name:writer`. */
  readonly onDevice = computed(() =>
    this.store.refusals.value.map((kept): Refused => ({
      ...kept,
      id: `${kept.conversation.replace("/", ":")}:${kept.writer}`,
    })),
  );

  /** Newest first. Where both have kept a writer's text, the device has seen more of it. */
  readonly all = computed(() => {
    const copies: Refused[] = [...this.onServer.value, ...this.onDevice.value];
    return [...new Map(copies.map((kept) => [kept.id, kept])).values()]
      .filter(({ id }) => !this.errands.has("discard", id))
      .map((kept) => ({ ...kept, text: kept.text.trim() }))
      .filter(({ text, undone = [] }) => text !== "" || undone.length > 0)
      .sort((a, b) => b.timeMs - a.timeMs);
  });

  /** Whether the server keeps others, which it lists once these are discarded. */
  readonly more = signal(false);
  private readonly onServer = signal<readonly RefusedText[]>([]);
  private retry: ReturnType<typeof setTimeout> | undefined;
  private isClosed = false;

  constructor(
    private readonly api: HttpApi,
    private readonly store: DeviceStore,
    private readonly errands: Errands,
  ) {}

  /** Returns whether the server answered. If not, it is asked again. */
  async loadFromServer(): Promise<boolean> {
    const page = await this.api.refusedPage().catch(() => undefined);
    clearTimeout(this.retry);
    if (page) {
      this.onServer.value = page.refused;
      this.more.value = page.more === true;
    } else if (!this.isClosed) {
      this.retry = setTimeout(() => void this.loadFromServer(), RETRY_MS);
    }
    return page !== undefined;
  }

  close(): void {
    this.isClosed = true;
    clearTimeout(this.retry);
  }

  async discard({ id }: RefusedText): Promise<void> {
    this.errands.add("discard", id);
    this.onServer.value = this.onServer.value.filter((kept) => kept.id !== id);
    await this.store.discardRefusal(Number(id.slice(id.lastIndexOf(":") + 1)));
  }
}
