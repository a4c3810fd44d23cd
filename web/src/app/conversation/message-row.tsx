import { useComputed } from "@preact/signals";
import {
  Ban,
  Eraser,
  Link,
  Lock,
  MessageSquareText,
  Pencil,
  PencilOff,
  Pin,
  PinOff,
  Reply,
  Trash,
} from "lucide-preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { type InboxEntry, isEdited, lockKey, type Message, copiedFrom } from "../../client";
import type { CodeFolding } from "../editor/code-folding";
import { ACTIONS } from "../editor/formats";
import { MessageEditor } from "../editor/message-editor";
import { hrefOf } from "../shell/route";
import { Address, Avatar, IconButton, keyLabel } from "../ui/controls";
import { confirmThen, openDialog } from "../ui/dialog";
import { Menu } from "../ui/menu";
import { listOfPeople } from "../ui/names";
import { fullTime, messageTime } from "../ui/times";
import { copyText } from "../ui/toasts";
import { withEveryone } from "./crowds";
import { EditedNote } from "./edited-note";
import { EraseMessagesDialog } from "./message-erasure";
import { isMember, setBan } from "./groups";
import { isGone, type Row } from "./outline";
import { PrivateReplyDialog } from "./private-reply-dialog";
import type { Stage } from "./stage";

const MAX_INDENT_LEVELS = 4;

/** All that a row shows apart from its text. It renders again only when some of this changes. */
export function rowProps(stage: Stage, { message, depth, follows }: Row) {
  return {
    stage,
    message,
    depth,
    follows,
    timeMs: message.timeMs,
    editors: message.editors,
    changedMs: isEdited(message) ? message.changedMs : undefined,
    deleted: message.deleted,
    gone: isGone(message),
    inUse: isGone(message) && message === stage.inUse,
    canEdit: stage.canEdit(),
    mayChange: stage.mayChange(message),
    mayPin: stage.may("summary"),
    mayLock: stage.canEdit() && stage.document.participants.get(stage.author) === "owner",
    isLocked: stage.document.attributes.has(lockKey(message.id)),
    isDraft: stage.outline.isDraft(message),
    isSummary: stage.document.attributes.get("summary") === String(message.id),
    quote: stage.quoteToShow(message),
  };
}

type RowProps = Readonly<ReturnType<typeof rowProps>>;

export function MessageRow(props: RowProps) {
  const { stage, message, depth, timeMs, isDraft, isSummary, quote } = props;
  const isActive = useComputed(() => stage.active.value?.editor.message === message).value;
  const isUnread = stage.unread.value.has(message.id);
  const copied = copiedFrom(message);
  const kind = depth === 0 ? "Message" : "Reply";
  const label = isDraft ? `New ${kind.toLowerCase()}` : `${kind} by ${message.author}`;
  const classes = {
    message: true,
    reply: depth > 0,
    draft: isDraft,
    follows: props.follows && !isSummary && !props.isLocked && quote === undefined && !copied,
    active: isActive,
    unread: isUnread,
  };
  return (
    <article
      class={Object.entries(classes)
        .flatMap(([name, on]) => (on ? [name] : []))
        .join(" ")}
      style={{ "--depth": Math.min(depth, MAX_INDENT_LEVELS) }}
      aria-label={label}
    >
      {props.gone && !props.inUse ? (
        <p class="deleted">This message was deleted.</p>
      ) : (
        <div class="card">
          <Avatar address={message.author} />
          <div class="byline">
            <Address address={message.author} />
            {!isDraft && <time title={fullTime(timeMs)}>{messageTime(timeMs)}</time>}
            {isSummary && <span class="tag">Summary</span>}
            {props.isLocked && (
              <span class="tag plain" title="Only owners may change it.">
                Locked
              </span>
            )}
            {isUnread && <span class="tag">New</span>}
            {props.deleted && (
              <span class="tag plain">{props.gone ? "Deleted" : "Edited while being deleted"}</span>
            )}
          </div>
          {quote !== undefined && (
            <p class="quote">
              <MessageSquareText aria-label="Inline reply to" role="img" /> <span>{quote}</span>
            </p>
          )}
          <Editor stage={stage} message={message} label={label} />
          {copied && (
            <p
              class="edited"
              title="Whoever copied it says so. Its first author has not signed this."
            >
              Copied from a message by {copied.author} · {messageTime(copied.timeMs)}
            </p>
          )}
          {props.changedMs !== undefined && (
            <EditedNote editors={props.editors} changedMs={props.changedMs} />
          )}
          {!isDraft && stage.conversation && <Actions {...props} />}
          {isDraft && (
            <p class="hint">
              Others see your words as you type.
              <span class="keyboard-only">
                {" "}
                {keyLabel(ACTIONS.finish.key)} starts the next message.
              </span>
            </p>
          )}
        </div>
      )}
      {stage.privateReplies.value.get(message.id)?.map((entry) => (
        <PrivateReply key={entry.id} entry={entry} stage={stage} />
      ))}
    </article>
  );
}

function Editor({ stage, message, label }: { stage: Stage; message: Message; label: string }) {
  const ref = useRef<HTMLDivElement>(null);
  const [folding, setFolding] = useState<CodeFolding>();
  const carets = useRef<HTMLDivElement>(null);
  useLayoutEffect(() => {
    if (!ref.current || !carets.current) return;
    const editor = new MessageEditor(ref.current, carets.current, message, stage);
    stage.editors.set(message.id, editor);
    if (editor.folding.isFolded.peek()) setFolding(editor.folding);
    return () => {
      stage.editors.delete(message.id);
      if (stage.active.peek()?.editor === editor) stage.active.value = undefined;
      editor.destroy();
    };
  }, []);
  return (
    <>
      <div ref={carets} class="remote-carets" aria-hidden="true" />
      <div ref={ref} aria-label={label} />
      {folding?.isFolded.value && (
        <button
          class="button unfold"
          onClick={() => {
            folding.open();
            stage.list?.scroller.focus({ preventScroll: true });
          }}
        >
          Show all the code
        </button>
      )}
    </>
  );
}

function Actions(props: RowProps) {
  const { stage, message, isSummary, isLocked, canEdit, mayChange, mayPin, mayLock } = props;
  const link = () =>
    new URL(hrefOf({ conversation: stage.conversation?.id, message: message.id }), location.href);
  const question = {
    title: "Delete this message?",
    text: "It goes for everyone, but its replies stay, private ones too. Its text stays in the history, which everyone here can read, unless it is erased.",
    action: "Delete",
  };
  const items = () => [
    {
      label: "Reply privately",
      icon: Lock,
      run: () =>
        withEveryone(stage.conversation, () =>
          openDialog(<PrivateReplyDialog stage={stage} message={message} />),
        ),
    },
    mayPin &&
      !isSummary && {
        label: "Pin as summary",
        icon: Pin,
        run: () => stage.actions.setSummary(message),
      },
    mayPin &&
      isSummary && {
        label: "Unpin summary",
        icon: PinOff,
        run: () => stage.actions.setSummary(undefined),
      },
    mayLock && {
      label: isLocked ? "Unlock" : "Lock, so that only owners change it",
      icon: isLocked ? Pencil : PencilOff,
      run: () => void stage.actions.lock(message, !isLocked),
    },
    mayLock &&
      isMember(stage.document, message.author) && {
        label: `Ban ${message.author}`,
        icon: Ban,
        danger: true,
        run: () => void setBan(stage.session.api, stage.id, message.author, true),
      },
    { label: "Copy link", icon: Link, run: () => copyText(link().href) },
    mayChange && {
      label: "Delete",
      icon: Trash,
      danger: true,
      run: () => confirmThen(question, () => stage.actions.deleteConfirmed(message)),
    },
    mayChange &&
      (mayLock || message.author === stage.author) && {
        label: "Erase, with its history",
        icon: Eraser,
        danger: true,
        run: () =>
          stage.conversation &&
          openDialog(
            <EraseMessagesDialog conversation={stage.conversation} message={message.id} />,
          ),
      },
  ];
  return (
    <div class="actions">
      {canEdit && (
        <IconButton
          icon={Reply}
          label="Reply"
          shortcut={ACTIONS.reply.key}
          onClick={() => stage.actions.reply(message)}
        />
      )}
      <Menu label="Message actions" items={items} />
    </div>
  );
}

function PrivateReply({ entry, stage }: { entry: InboxEntry; stage: Stage }) {
  const people = entry.participants.map(({ address }) => address);
  return (
    <a class="private-reply" href={hrefOf({ conversation: entry.id })}>
      <Lock />
      <b>Private: {listOfPeople(people, [...people, ...stage.participants()])}</b>
      <span>{entry.snippet}</span>
      {entry.unread > 0 && <span class="badge">{entry.unread}</span>}
    </a>
  );
}
