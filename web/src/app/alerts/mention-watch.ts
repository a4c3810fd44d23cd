import type { Attention } from "../../client";
import type { Inbox } from "../account/inbox";
import { hrefOf, isBeingRead } from "../shell/route";
import { toast } from "../ui/toasts";
import { type Alert, claim, headlineOf } from "./alert";
import type { Notifications } from "./notifications";

const MOST_TOLD = 20;
/** An older mention is only marked in the inbox. */
const NEWS_MS = 24 * 3600_000;

/** Tells of new mentions. The inbox loads every entry that has one. */
export class MentionWatch {
  constructor(
    private readonly address: string,
    inbox: Inbox,
    private readonly notifications: Notifications,
  ) {
    inbox.loads.subscribe((entries) => this.tell(entries));
  }

  /** Oldest first, so that the newest stays on the screen. */
  private tell(entries: readonly Attention[]): void {
    this.notifications.withdrawRead(entries).catch(() => undefined);
    const latest = entries.filter(({ mention }) => mention).slice(0, MOST_TOLD);
    for (const { id, title, mention } of latest.toReversed()) {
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
