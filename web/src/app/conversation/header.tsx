import {
  CheckCheck,
  ChevronLeft,
  CopyPlus,
  Eraser,
  FileArchive,
  FileCode,
  FileText,
  Lock,
  LogOut,
  Pin,
  RotateCcwClock,
  ShieldCheck,
  UserPlus,
  Users,
  Webhook,
} from "lucide-preact";
import { type Conversation, type ExportFormat, isGroup } from "../../client";
import { type Session, useSession } from "../account/session";
import { attentionItems } from "../shell/attention-items";
import { hrefOf, navigate } from "../shell/route";
import { TokensDialog } from "../shell/tokens-dialog";
import { IconButton } from "../ui/controls";
import { confirmThen, openDialog } from "../ui/dialog";
import { Menu } from "../ui/menu";
import { titleOf } from "../ui/names";
import { toast, toastError } from "../ui/toasts";
import { absencesIn, isPresent } from "./absences";
import { withEveryone } from "./crowds";
import { EraseDialog } from "./erasure";
import { OpenBanner } from "./groups";
import { HereNow } from "./here-now";
import { EraseMessagesDialog } from "./message-erasure";
import { isGone, plainText } from "./outline";
import { PeopleDialog, peopleOf } from "./people-dialog";
import { parentOf } from "./private-replies";
import { useChoices } from "./reading";
import type { Stage } from "./stage";
import { SaveStatus } from "./status";
import { SuccessorBanner } from "./successors";
import { Title } from "./title";
import { useLive } from "./use-changes";
import { save } from "../files/saving";
import { OriginBanner } from "./origin-banner";
import { SuccessorDialog } from "./successor-dialog";

const SUMMARY_CHARS = 400;
const ROUGHLY = new Intl.NumberFormat("en", { notation: "compact" });

const EXTENSIONS: Readonly<Record<ExportFormat, string>> = {
  markdown: "md",
  html: "html",
  zip: "zip",
  history: "lattice",
};

export function BackLink() {
  return (
    <a class="icon-button back" href={hrefOf({})} aria-label="Back to the inbox">
      <ChevronLeft />
    </a>
  );
}

export function Header({ stage, conversation }: { stage: Stage; conversation: Conversation }) {
  useLive(conversation);
  const session = useSession();
  const { omitted } = conversation.document ?? {};
  // Only the whole list can follow who comes and goes.
  const people = omitted ? ROUGHLY.format(omitted.count) : peopleOf(conversation).size;
  const isOpen = conversation.access === "open";
  const choices = useChoices(session, conversation.id);
  const exportAs = (format: ExportFormat) => () =>
    void download(session, conversation, format).catch(toastError);
  const playBack = {
    label: "Play back the history",
    icon: RotateCcwClock,
    run: () => navigate({ conversation: conversation.id, history: true }),
  };
  const items = () => [
    playBack,
    stage.signposts.unseen.size > 0 && {
      label: "Mark all as read",
      icon: CheckCheck,
      run: () => stage.signposts.markAllRead(),
    },
    ...(isOpen
      ? attentionItems(session.inbox, {
          ...choices(),
          id: conversation.id,
          version: conversation.version,
        })
      : []),
    { label: "Export as Markdown", icon: FileText, run: exportAs("markdown") },
    { label: "Export as HTML", icon: FileCode, run: exportAs("html") },
    { label: "Export with its files", icon: FileArchive, run: exportAs("zip") },
    { label: "Export verifiable history", icon: ShieldCheck, run: exportAs("history") },
    isOpen && {
      label: "Add a hook or a token",
      icon: Webhook,
      run: () => openDialog(<TokensDialog />),
    },
    isOpen && {
      label: "Continue in a new conversation",
      icon: CopyPlus,
      run: () =>
        withEveryone(conversation, () =>
          openDialog(<SuccessorDialog conversation={conversation} />),
        ),
    },
    isOpen &&
      conversation.document?.participants.has(session.address) === true && {
        label: "Leave conversation",
        icon: LogOut,
        danger: true,
        run: () => withEveryone(conversation, () => leave(session, conversation)),
      },
    isOpen &&
      conversation.canEdit && {
        label: "Erase messages",
        icon: Eraser,
        danger: true,
        run: () => openDialog(<EraseMessagesDialog conversation={conversation} />),
      },
    isOpen &&
      conversation.document?.participants.get(session.address) === "owner" && {
        label: "Erase conversation",
        icon: Eraser,
        danger: true,
        run: () => openDialog(<EraseDialog conversation={conversation} />),
      },
  ];
  return (
    <header class="header">
      <BackLink />
      <div class="heading">
        <Title conversation={conversation} />
        <div class="subline">
          {isOpen && !conversation.canEdit && <span class="tag plain">Read only</span>}
          <SaveStatus conversation={conversation} />
        </div>
      </div>
      <HereNow stage={stage} conversation={conversation} />
      <button
        class="button"
        title="People"
        aria-label={`People: ${people}`}
        onClick={() =>
          withEveryone(conversation, () => openDialog(<PeopleDialog conversation={conversation} />))
        }
      >
        {conversation.may("invite") ? <UserPlus /> : <Users />} {people}
      </button>
      <IconButton
        icon={playBack.icon}
        label={playBack.label}
        class="icon-button wide-only"
        onClick={playBack.run}
      />
      <Menu label="Conversation actions" items={items} />
    </header>
  );
}

/** The pinned summary, and for a private reply the way back to what it answers. */
export function Banners({ stage, conversation }: { stage: Stage; conversation: Conversation }) {
  useLive(conversation);
  const { attributes } = stage.document;
  const summary = stage.document.message(Number(attributes.get("summary")));
  const parent = parentOf(stage.session, conversation);
  return (
    <>
      {parent && (
        <a class="banner" href={hrefOf(parent)}>
          <Lock /> <b>Private reply</b>{" "}
          <span>
            Only the people here can see it. <u>Go to the message it answers.</u>
          </span>
        </a>
      )}
      {!parent && attributes.has("parent") && (
        <p class="notice info">
          This is not marked as a reply, since not everyone here is in the conversation that it
          answers. Still only the people here can see it.
        </p>
      )}
      <OpenBanner conversation={conversation} /> <OriginBanner attributes={attributes} />
      <SuccessorBanner conversation={conversation} />
      {summary && !isGone(summary) && (
        <button class="banner" onClick={() => stage.reveal(summary.id)}>
          <Pin /> <b>Summary</b>{" "}
          <span>{plainText(summary).slice(0, SUMMARY_CHARS).replace(/\n+/g, " · ")}</span>
        </button>
      )}
    </>
  );
}

async function download(
  session: Session,
  conversation: Conversation,
  format: ExportFormat,
): Promise<void> {
  if (conversation.saveState !== "saved")
    toast("The export leaves out your edits that are not saved yet.");
  const name = `${titleOf(conversation.document?.attributes.get("title"))}.${EXTENSIONS[format]}`;
  save(await session.api.export(conversation.id, format), name);
}

function leave({ address, inbox }: Session, conversation: Conversation): void {
  const others = [...peopleOf(conversation)].filter(([other]) => other !== address);
  const absences = absencesIn(conversation);
  const owners = others.filter(
    ([other, role]) => role === "owner" && isPresent(absences.get(other)),
  );
  // An invitation may yet be refused, and the departure would then close the conversation for good.
  if (others.length > 0 && !owners.some(([owner]) => conversation.document?.lists(owner))) {
    toast(
      owners.length > 0
        ? "You can leave once the new owner has been added."
        : "Make someone else an owner before you leave.",
    );
    return;
  }
  const text =
    others.length > 0
      ? others.some(([other]) => isGroup(other))
        ? "You keep only what a group that you are in gives you."
        : "You can come back only if someone adds you again."
      : "Nobody else is in it, so nobody will be able to open it again.";
  confirmThen({ title: "Leave this conversation?", text, action: "Leave" }, () => {
    if (conversation.access === "open")
      conversation.edit((edits) => edits.removeParticipant(address));
    inbox.drop(conversation.id);
    navigate({});
  });
}
