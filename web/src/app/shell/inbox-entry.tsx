import { Archive, Ban, BellOff, Lock, MailOpen, X } from "lucide-preact";
import type { InboxEntry } from "../../client";
import { isUnread } from "../account/inbox";
import { type Session, useSession } from "../account/session";
import { IconButton } from "../ui/controls";
import { confirmThen, openDialog } from "../ui/dialog";
import { Menu } from "../ui/menu";
import { listOfPeople, titleOf } from "../ui/names";
import { briefTime } from "../ui/times";
import { toastError } from "../ui/toasts";
import { attentionItems } from "./attention-items";
import { BlocksDialog } from "./blocks-dialog";
import { hrefOf, isBeingRead, route } from "./route";

export function Entry({ entry, query }: { entry: InboxEntry; query: string }) {
  const session = useSession();
  const { inbox } = session;
  const waits = !isBeingRead(entry.id);
  const invited = waits && entry.newGuest;
  const mention = waits && !query ? entry.mention : undefined;
  const items = () => [
    (isUnread(entry) || entry.unread > 0) && {
      label: "Mark as read",
      icon: MailOpen,
      run: () => {
        inbox.keptUnread.delete(entry.id);
        inbox.markRead(entry.id, entry.version).catch(toastError);
      },
    },
    ...attentionItems(inbox, { ...entry, markedUnread: isUnread(entry) }),
    {
      label: "Block invitations…",
      icon: Ban,
      run: () => openDialog(<BlocksDialog offered={othersIn(entry, session.address)} />),
    },
  ];
  return (
    <li>
      <a
        class={`entry${waits && isUnread(entry) ? " unread" : ""}${entry.muted ? " muted" : ""}`}
        href={hrefOf({ conversation: entry.id, message: entry.match ?? mention?.message, query })}
        aria-current={entry.id === route.value.conversation ? "page" : undefined}
      >
        <span class="title">
          {entry.archived && <Archive role="img" aria-label="Archived" />}{" "}
          {entry.muted && <BellOff role="img" aria-label="Muted" />}{" "}
          {entry.parent && <Lock role="img" aria-label="Private reply" />} {titleOf(entry.title)}
        </span>
        <time>{briefTime(entry.updatedMs)}</time>
        <span class="snippet">
          {mention ? `${mention.by}: ${mention.snippet}` : snippetOf(entry, session.address)}
        </span>
        {waits && <Badges entry={entry} />}
      </a>
      <div class="entry-actions">
        {invited && (
          <IconButton
            icon={X}
            class="icon-button dismiss"
            label="Dismiss invitation"
            aria-description={titleOf(entry.title)}
            onClick={() => dismiss(session, entry)}
          />
        )}
        <Menu label="Mute, archive or mark" items={items} />
      </div>
    </li>
  );
}

function othersIn({ participants }: InboxEntry, me: string): string[] {
  return participants.map(({ address }) => address).filter((address) => address !== me);
}

function snippetOf(entry: InboxEntry, me: string): string {
  const { snippet } = entry;
  if (snippet?.trim()) return snippet;
  const others = othersIn(entry, me);
  return others.length > 0 ? `With ${listOfPeople(others)}` : "Only you";
}

function Badges({ entry }: { entry: InboxEntry }) {
  const { mention, unread, markedUnread } = entry;
  const isNew = unread === 0 && (entry.newGuest || entry.addedAgain === true);
  const isOnlyMarked = unread === 0 && !isNew && !mention;
  if (isOnlyMarked && !markedUnread) return null;
  return (
    <span class="badges">
      {mention && (
        <span class="badge mentioned" role="img" aria-label="Mentions you">
          @
        </span>
      )}
      {unread > 0 && (
        <span class="badge count">
          {unread > 99 ? "99+" : unread}
          <span class="visually-hidden"> unread</span>
        </span>
      )}
      {isNew && <span class="badge">New</span>}
      {isOnlyMarked && <span class="badge dot" role="img" aria-label="Marked as unread" />}
    </span>
  );
}

function dismiss({ errands }: Session, { id, title }: InboxEntry): void {
  const text = `You leave “${titleOf(title)}”, and can come back only if someone adds you again.`;
  confirmThen({ title: "Dismiss this invitation?", text, action: "Dismiss" }, () =>
    errands.add("dismiss", id),
  );
}
