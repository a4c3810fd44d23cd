import { computed, signal } from "@preact/signals";
import type { HttpApi, RefusedText } from "../../client";
import { Backoff, RETRY_GAPS } from "../ui/backoff";
import { Throttle } from "../ui/throttle";
import type { DeviceStore } from "./device-store";
import type { Errands } from "./errands";

const REFRESH_GAP_MS = 2000;
/** A long list is asked for less often. */
const CHARS_PER_MS = 100;

/** With what else the refusal undid, if this device saw it. */
export type Refused = RefusedText & {
  readonly undone?: readonly string[];
  /** The ids of others that it stands for. */
  readonly alike?: readonly string[];
};

/** Each invitation is refused by itself. Those without text are one, if only their address differs. */
function joinAlike(all: readonly Refused[]): Refused[] {
  const kindOf = ({ id, conversation, reason, text }: Refused) =>
    text ? id : `${conversation} ${reason.replace(/\S+@\S+/g, "")}`;
  return [...Map.groupBy(all, kindOf).values()].flatMap((group) =>
    group.slice(0, 1).map((first) => ({
      ...first,
      undone: [...new Set(group.flatMap(({ undone = [] }) => undone))],
      alike: group.slice(1).map(({ id }) => id),
    })),
  );
}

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
    const each = [...new Map(copies.map((kept) => [kept.id, kept])).values()]
      .filter(({ id }) => !this.errands.has("discard", id))
      .map((kept) => ({ ...kept, text: kept.text.trim() }))
      .filter(({ text, undone = [] }) => text !== "" || undone.length > 0)
      .sort((a, b) => b.timeMs - a.timeMs);
    return joinAlike(each);
  });

  /** Whether the server keeps others, which it lists once these are discarded. */
  readonly more = signal(false);
  private readonly onServer = signal<readonly RefusedText[]>([]);
  private retry: ReturnType<typeof setTimeout> | undefined;
  private readonly retries = new Backoff(RETRY_GAPS);
  private isClosed = false;
  private asked = 0;
  /** The number of the latest question that has been answered. Answers may overtake each other. */
  private answered = 0;
  private readonly throttle = new Throttle(REFRESH_GAP_MS, async () => {
    await this.loadFromServer();
    const chars = this.onServer.peek().reduce((sum, { text }) => sum + text.length, 0);
    await new Promise((resolve) => setTimeout(resolve, chars / CHARS_PER_MS));
  });

  constructor(
    private readonly api: HttpApi,
    private readonly store: DeviceStore,
    private readonly errands: Errands,
  ) {}

  refresh(): void {
    this.throttle.request();
  }

  /** Returns whether the server answered. If not, it is asked again. */
  async loadFromServer(): Promise<boolean> {
    const number = ++this.asked;
    const page = await this.api.refusedPage().catch(() => undefined);
    if (number < this.answered) return true;
    clearTimeout(this.retry);
    if (page) {
      this.answered = number;
      this.onServer.value = page.refused;
      this.more.value = page.more === true;
    } else if (!this.isClosed) {
      this.retry = setTimeout(() => void this.loadFromServer(), this.retries.next());
    }
    return page !== undefined;
  }

  close(): void {
    this.isClosed = true;
    this.throttle.cancel();
    clearTimeout(this.retry);
  }

  async discard({ id, alike = [] }: Refused): Promise<void> {
    this.errands.add("discard", id);
    this.onServer.value = this.onServer.value.filter((kept) => kept.id !== id);
    const writers = [id, ...alike].map((it) => Number(it.slice(it.lastIndexOf(":") + 1)));
    await this.store.discardRefusals(new Set(writers));
    try {
      for (const other of alike) await this.api.discardRefused(other);
    } catch {
      // The server does not list those, so only a few bytes stay there.
    }
  }
}
