import { Archive, ArchiveRestore, Bell, BellOff, Mail } from "lucide-preact";
import type { Choices } from "../../client";
import type { Inbox } from "../account/inbox";
import type { MenuItem } from "../ui/menu";
import { toast, toastError } from "../ui/toasts";
import { navigate, route } from "./route";

interface Subject extends Choices {
  readonly id: string;
  /** The last that the person can have seen. */
  readonly version: number;
}

/** For the menus of a conversation, and of its row in the inbox. */
export function attentionItems(inbox: Inbox, subject: Subject): (MenuItem | false)[] {
  const { id, version, muted, archived, markedUnread } = subject;
  const choose = (choices: Choices, done: string) => () => {
    const wasOpen = route.peek().conversation === id;
    const putsAway = choices.archived === true || choices.markedUnread === true;
    inbox.choose(id, choices, version).then(() => {
      if (putsAway && route.peek().conversation === id && wasOpen) navigate({});
      toast(done);
    }, toastError);
  };
  const until = muted ? "mentions you by name" : "writes in it";
  return [
    !markedUnread && {
      label: "Mark as unread",
      icon: Mail,
      run: choose({ markedUnread: true }, "Marked as unread."),
    },
    muted
      ? { label: "Unmute", icon: Bell, run: choose({ muted: false }, "Unmuted.") }
      : {
          label: "Mute",
          icon: BellOff,
          run: choose({ muted: true }, "Muted. Only a mention of you by name gets through."),
        },
    archived
      ? {
          label: "Move to inbox",
          icon: ArchiveRestore,
          run: choose({ archived: false }, "Moved to the inbox."),
        }
      : {
          label: "Archive",
          icon: Archive,
          run: choose({ archived: true }, `Archived, until someone ${until}.`),
        },
  ];
}
