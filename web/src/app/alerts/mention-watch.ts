import type { Attention, HttpApi } from "../../client";
import type { Inbox } from "../account/inbox";
import { hrefOf, isBeingRead } from "../shell/route";
import { isPassing } from "../ui/explanations";
import { Throttle } from "../ui/throttle";
import { toast } from "../ui/toasts";
import { type Alert, claim, headlineOf } from "./alert";
import type { Notifications } from "./notifications";

const GAP_MS = 500;
/** For more, one list is cheaper. */
const MOST_ASKED_SINGLY = 8;
const MOST_LISTED = 20;
/** An older mention is only marked in the inbox. */
const NEWS_MS = 24 * 3600_000;

/** Tells of new mentions. The inbox's list brings most, and the rest are asked for. */
export class MentionWatch {
  /** Conversations that have changed, until the list shows whether it has them. */
  private readonly changed = new Set<string>();
  private missedAny = false;
  private readonly asking = new Throttle(GAP_MS, () => this.ask());

  constructor(
    private readonly address: string,
    private readonly api: HttpApi,
    private readonly inbox: Inbox,
    private readonly notifications: Notifications,
  ) {
    inbox.loads.subscribe((entries) => {
      this.tell(entries);
      this.asking.request();
    });
  }

  noteChange(id: string): void {
    this.changed.add(id);
    // A search may take long.
    if (this.inbox.query.peek()) this.asking.request();
  }

  /** After a time in which changes went unheard. */
  catchUp(): void {
    this.missedAny = true;
    this.asking.request();
  }

  close(): void {
    this.asking.cancel();
  }

  private async ask(): Promise<void> {
    const ids = [...this.changed].filter((id) => !this.inbox.entry(id));
    const asksForAll = this.missedAny || ids.length > MOST_ASKED_SINGLY;
    this.changed.clear();
    this.missedAny = false;
    const answers = asksForAll
      ? [this.api.inbox({ mentioned: true, limit: MOST_LISTED }).then((it) => it.conversations)]
      : ids.map(async (id) => [await this.api.attention(id)]);
    for (const answer of await Promise.allSettled<Promise<readonly Attention[]>>(answers)) {
      if (answer.status === "fulfilled") this.tell(answer.value);
      else {
        this.missedAny ||= isPassing(answer.reason);
        this.asking.retryIfPassing(answer.reason);
      }
    }
  }

  /** Oldest first, so that the newest stays on the screen. */
  private tell(entries: readonly Attention[]): void {
    this.notifications.withdrawRead(entries).catch(() => undefined);
    for (const { id, title, mention } of entries.toReversed()) {
      if (!mention || Date.now() - mention.timeMs > NEWS_MS) continue;
      // Without storage it would be told at every change, so the inbox's mark has to do.
      this.show({ address: this.address, conversation: id, title, mention }).catch(() => undefined);
    }
  }

  private async show(alert: Alert): Promise<void> {
    const { conversation, mention } = alert;
    const isAway = document.hidden || !document.hasFocus();
    if (isAway && this.notifications.areOn) await this.notifications.show(alert);
    else if (!document.hidden && (await claim(alert)) && !isBeingRead(conversation))
      toast(`${headlineOf(alert)}.`, hrefOf({ conversation, message: mention.message }));
  }
}
