import {
  ANCHOR_MARKER,
  attributesOf,
  type Edits,
  type Item,
  lockKey,
  type Message,
} from "../../client";
import type { Action } from "../editor/formats";
import type { MessageEditor } from "../editor/message-editor";
import { uploads } from "../files/uploads";
import { toast } from "../ui/toasts";
import { openLinkDialog } from "./link-dialog";
import { isGone, plainText } from "./outline";
import { setControl } from "./restrictions";
import type { Scene } from "./scene";
import { chooseFiles } from "./attaching";

/** What a person can do with whole messages. */
export class MessageActions {
  /** During this visit. */
  private readonly begun = new Set<Message>();

  constructor(private readonly stage: Scene) {}

  perform(action: Action, editor: MessageEditor): void {
    const { stage } = this;
    const { message } = editor;
    if (action === "previous" || action === "next") this.step(message, action === "next" ? 1 : -1);
    if (action === "leave") this.leave();
    if (!stage.canEdit()) return;
    const mayChange = stage.mayChange(message);
    if (action === "attach" && mayChange) chooseFiles(stage, editor);
    if (action === "link" && mayChange) openLinkDialog(stage, editor);
    if (stage.outline.isDraft(message)) return;
    if (action === "finish") this.write(message.parent);
    if (action === "reply") this.reply(message);
    if (action === "inlineReply") this.replyAfter(message, editor.itemAtSelectionEnd);
  }

  /** Puts the caret in a new message, which nobody else sees until it has text. */
  write(parent: number): void {
    const { stage } = this;
    const draft = parent === 0 ? stage.outline.composer : stage.outline.startReply(parent);
    stage.refresh(true);
    stage.focus(draft.id);
  }

  /** Begins anew a message of an earlier stage that was never saved, as near to its place as is left. */
  writeAgain(lost: Message, { document, outline }: Scene): void {
    let parent = document.message(lost.parent);
    while (parent && !this.stage.document.message(parent.id))
      parent = document.message(parent.parent);
    const heir = parent && this.stage.document.message(parent.id);
    const anchor = parent?.items.anchors.find((it) => it.attributes.get("reply") === `${lost.id}`);
    const place = outline.draftAnchors.get(lost) ?? (anchor && { left: anchor });
    const left = heir?.items.heirOf(place?.left);
    if (heir && left) this.replyAfter(heir, left);
    else this.write(heir?.id ?? 0);
  }

  reply(message: Message): void {
    this.write(this.stage.outline.parentOfReplyTo(message));
  }

  publish(edits: Edits, draft: Message): void {
    draft.timeMs = Date.now();
    edits.addMessage(draft);
    this.begun.add(draft);
    const { outline, document } = this.stage;
    const place = outline.draftAnchors.get(draft);
    const parent = document.message(draft.parent);
    outline.draftAnchors.delete(draft);
    const anchor = { text: ANCHOR_MARKER, attributes: attributesOf({ reply: String(draft.id) }) };
    // An anchor would bring back a message that has been deleted meanwhile.
    if (place && parent && !isGone(parent) && this.stage.mayChange(parent))
      edits.insert(parent, place.left, [anchor]);
  }

  /**
   * An inline reply's anchor is only hidden, since deleting it would count as an edit of the parent.
   * So is a summary, since unpinning it could unpin one that someone has chosen meanwhile.
   */
  delete(message: Message): void {
    this.stage.undoing.movedOn();
    this.stage.change((edits) => edits.deleteMessage(message));
  }

  /** Once the person has confirmed it, by when the document may be another. */
  deleteConfirmed({ id }: Message): void {
    const { current } = this.stage;
    const message = current.document.message(id);
    if (message ? !current.mayChange(message) : !current.canEdit())
      toast("The message was not deleted, since you cannot edit just now.");
    else if (message) {
      current.actions.delete(message);
      for (const upload of uploads.value) {
        const to = upload.label;
        if (to.address === current.author && to.conversation === current.id && to.message === id)
          upload.end();
      }
    }
    current.actions.leave();
  }

  setSummary(message: Message | undefined): void {
    this.stage.change((edits) => edits.setAttribute("summary", String(message?.id ?? "")));
  }

  async lock(message: Message, locked: boolean): Promise<void> {
    const { session, id } = this.stage;
    const news = await setControl(session.api, id, lockKey(message.id), locked);
    if (news) toast(news);
  }

  /** The person has moved on from a message. */
  tidy(message: Message): void {
    const { stage } = this;
    if (stage.active.peek()?.editor.message === message) return;
    stage.outline.cancelReply(message);
    stage.refresh(true);
  }

  /**
   * Deletes the messages that were begun here and left empty, unless someone else may have taken one up.
   * A deletion is for good, so this waits for the visit's end, which is also the end of undo.
   */
  sweep(): void {
    const { conversation, document } = this.stage;
    const peers = conversation?.presence.peers ?? [];
    const isCurrent = conversation?.isCurrent && conversation.host.state === "live";
    for (const message of this.begun) {
      const mayBeTaken =
        message.editors.length > 0 ||
        peers.some((it) => it.place?.message === message) ||
        (!isCurrent && !document.awaitsMessage(message));
      const isEmpty = !message.deleted && plainText(message) === "";
      if (!mayBeTaken && isEmpty && this.stage.mayChange(message)) this.delete(message);
    }
  }

  /** Waits for a click to end, so that rows do not move under the pointer. */
  tidyAfterClick(message: Message): void {
    if (!this.stage.list?.scroller.matches(":active")) queueMicrotask(() => this.tidy(message));
    else addEventListener("pointerup", () => setTimeout(() => this.tidy(message)), { once: true });
  }

  /** Moves the focus from a message to the list. */
  leave(): void {
    this.stage.list?.scroller.focus({ preventScroll: true });
    getSelection()?.removeAllRanges();
    this.stage.deactivate();
  }

  /** Goes back to the last message used if it is in view, or else to the first or last in view. */
  resume(direction: 1 | -1): void {
    const { rows, list, lastUsed } = this.stage;
    const inView = (list?.inView() ?? [])
      .flatMap((index) => rows[index]?.message ?? [])
      .filter((it) => !isGone(it));
    const message = inView.find((it) => it === lastUsed) ?? inView.at(direction > 0 ? 0 : -1);
    if (message) this.stage.focus(message.id);
  }

  private step(from: Message, direction: 1 | -1): void {
    const rows = this.stage.rows.filter(({ message }) => !isGone(message) || message === from);
    const row = rows[rows.findIndex(({ message }) => message === from) + direction];
    if (row) this.stage.focus(row.message.id);
  }

  /** The message is not touched until the reply has text. */
  private replyAfter(parent: Message, left: Item | undefined): void {
    const { stage } = this;
    const draft = stage.outline.startReply(parent.id);
    stage.outline.draftAnchors.set(draft, { left });
    stage.refresh(true);
    stage.focus(draft.id);
  }
}
