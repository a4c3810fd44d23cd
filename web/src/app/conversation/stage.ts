import { signal } from "@preact/signals";
import type { EditorState } from "prosemirror-state";
import {
  type Conversation,
  type Edits,
  type InboxEntry,
  type LocalDocument,
  type Message,
  type Peer,
  type Place,
  type Restriction,
} from "../../client";
import { placeIn } from "../../client/session/presence";
import type { Session } from "../account/session";
import type { Action } from "../editor/formats";
import { carryHistories, type EditorHost, type MessageEditor } from "../editor/message-editor";
import { hasDialog } from "../ui/dialog";
import { firstMatch } from "../ui/highlight";
import { nameAmong } from "../ui/names";
import { announce, toastError } from "../ui/toasts";
import type { VirtualList } from "../ui/virtual-list";
import { unseenCalls } from "./calls";
import { holdStill } from "./hold-still";
import { peopleIn } from "./groups";
import { MessageActions } from "./message-actions";
import { Outline, type Row } from "./outline";
import type { Scene } from "./scene";
import { Signposts } from "./signposts";
import type { StrayKeys } from "./stray-keys";
import { Undoing } from "./undoing";
import type { Found } from "./unread";
import { Shelf } from "../files/shelf";
import { attach } from "./attaching";

/**
 * One document on screen: its rows, their editors, and which one is in use. Without a conversation
 * it is a playback: read-only, and coloured by author.
 */
export class Stage implements EditorHost, Scene {
  /** The editor that was focused last. It stays so while a toolbar or a dialog has the focus. */
  readonly active = signal<{ editor: MessageEditor; state: EditorState } | undefined>(undefined);
  readonly privateReplies = signal<ReadonlyMap<number, InboxEntry[]>>(new Map());
  /** Messages that others changed since the last visit. */
  readonly unread = signal<ReadonlySet<number>>(new Set());
  readonly editors = new Map<number, MessageEditor>();
  readonly outline: Outline;
  readonly shelf: Shelf;
  readonly actions: MessageActions = new MessageActions(this);
  readonly signposts = new Signposts(this);
  readonly undoing: Undoing = new Undoing(this);
  rows: readonly Row[] = [];
  /** Where in the unread messages those changes begin. */
  newsPlaces: Found["places"];
  /** The message of the editor that was focused last, even after its row has gone. */
  lastUsed: Message | undefined;
  list: VirtualList<Row> | undefined;
  strayKeys: StrayKeys | undefined;
  /** The stage of the document that has replaced this one's. */
  private successor: Stage | undefined;
  /** The last stage, if it had the caret, until that has been put back. */
  private interrupted: Stage | undefined;
  /** Where the caret was, on an earlier stage, when the dialog that is open took the focus. */
  private underDialog: { stage: Stage; place: Place } | undefined;
  /** Set while the caret is being put back into a message. */
  private resumed: Message | undefined;
  private shownOutline = "";
  private readonly shownQuotes = new WeakMap<Message, string | undefined>();
  private newest: Message | undefined;

  constructor(
    readonly session: Session,
    readonly document: LocalDocument,
    readonly conversation?: Conversation,
    readonly id = conversation?.id ?? "",
  ) {
    this.shelf = Shelf.of(session.api, id);
    this.outline = new Outline(document, session.address);
    this.newest = document.messages.at(-1);
  }

  get showAuthors(): boolean {
    return !this.conversation;
  }

  get author(): string {
    return this.session.address;
  }

  /** The message being edited. It stays even if someone deletes it, or the next keys would be lost. */
  get inUse(): Message | undefined {
    return this.canEdit() ? (this.resumed ?? this.active.peek()?.editor.message) : undefined;
  }

  /** The one that is on screen. A dialog may outlast the stage that opened it. */
  get current(): Stage {
    return this.successor?.current ?? this;
  }

  /** Call it before this stage has editors, while that one still has its own. */
  succeed(previous: Stage): void {
    previous.successor = this;
    carryHistories(previous.document, this.document);
    if ([...previous.editors.values()].some(({ view }) => view.hasFocus()))
      this.interrupted = previous;
    const place = previous.active.peek()?.editor.place;
    if (hasDialog()) this.underDialog = place ? { stage: previous, place } : previous.underDialog;
  }

  /** Lets someone who was typing on the last stage go on: in the same message, or else in its thread. */
  resumeTyping(): void {
    const previous = this.interrupted;
    this.interrupted = undefined;
    if (!previous) return;
    const { lastUsed } = previous;
    const message = lastUsed && this.document.message(lastUsed.id);
    const place = this.conversation?.interruptedAt;
    if (message) this.resume(message, place?.message === message ? place : undefined);
    else if (lastUsed) this.actions.writeAgain(lastUsed, previous);
  }

  /** A dialog gives the focus back to the element that had it, which a later stage does not have. */
  resumeAfterDialog(): void {
    const { underDialog } = this;
    this.underDialog = undefined;
    if (!underDialog || !this.canEdit()) return;
    const place = placeIn(this.document, underDialog.place);
    if (place) this.resume(place.message, place);
    else this.actions.writeAgain(underDialog.place.message, underDialog.stage);
  }

  /** As `focus`, even if someone has deleted the message. */
  resume(message: Message, place?: Place): void {
    this.resumed = message;
    this.refresh(true);
    this.focus(message.id, place);
    this.resumed = undefined;
  }

  canEdit(): boolean {
    return this.conversation?.document === this.document && this.conversation.canEdit;
  }

  mayChange(message: Message): boolean {
    return this.canEdit() && this.conversation?.mayChange(message) === true;
  }

  mayTick(message: Message): boolean {
    return this.canEdit() && this.conversation?.mayTick(message) === true;
  }

  may(what: Restriction): boolean {
    return this.canEdit() && this.conversation?.may(what) === true;
  }

  participants(): Iterable<string> {
    return peopleIn(this.document);
  }

  nameOf(address: string): string {
    // A namesake may be among those who are not listed.
    if (this.document.omitted) return address;
    return nameAmong(address, this.document.participants.keys());
  }

  /** The quote for a row that is being drawn. The row is drawn again when that changes. */
  quoteToShow(reply: Message): string | undefined {
    const quote = this.outline.quoteOf(reply);
    this.shownQuotes.set(reply, quote);
    return quote;
  }

  /** Shows what has changed. Only rows in the page cost anything. */
  refresh(rowsChanged = false): void {
    if (!this.list) return;
    this.redraw(this.list, rowsChanged);
    this.signposts.update();
  }

  /** Scrolls to a message and marks it for a moment. */
  reveal(id: number): void {
    const flash = { backgroundColor: ["var(--accent-soft)", "transparent"] };
    this.list?.reveal(id)?.animate(flash, { duration: 1600, easing: "ease-in" });
  }

  /** As `reveal`, and on to the first of a search's words in it. */
  revealMatch(id: number, query: string): void {
    this.reveal(id);
    const editor = this.editors.get(id);
    const match = editor && firstMatch(editor.view.dom, query);
    if (!match) return;
    editor.folding.open();
    this.scrollToPx(match.getBoundingClientRect().top);
  }

  /** As `reveal`, and on to a new mention of the reader, where others have typed, or an old one. */
  revealNews(id: number): void {
    const message = this.document.message(id);
    // Before any scrolling, which may pass it.
    const call = message && unseenCalls(message, this.author)[0];
    this.reveal(id);
    const view = this.editors.get(id)?.view;
    if (!message || !view) return;
    const mention = [...view.dom.querySelectorAll(".mention.own")].at(-1);
    if (call) this.scrollTo({ message, head: call });
    else if (!this.scrollToNews(message) && mention)
      this.scrollToPx(mention.getBoundingClientRect().top);
  }

  /** As `scrollTo`, for where others typed last, or first since the last visit. False if unknown. */
  scrollToNews(message: Message): boolean {
    const place = this.newsPlaces?.get(message.id);
    const head =
      message.lastEdited ?? (place === undefined ? place : message.items.beforeSaved(place + 1));
    if (head) this.scrollTo({ message, head });
    return head !== undefined;
  }

  /** As `reveal`, for a cursor, which may be far into a long message. */
  revealPlace(place: Place): void {
    this.reveal(place.message.id);
    this.scrollTo(place);
  }

  /** Scrolls only if the place is out of view. Its message must have an editor. */
  scrollTo({ message, head }: Omit<Place, "anchor">): void {
    this.scrollToPx(this.editors.get(message.id)?.topPxAfter(head));
  }

  private scrollToPx(topPx: number | undefined): void {
    const scroller = this.list?.scroller;
    if (!scroller || topPx === undefined) return;
    const { top, bottom, height } = scroller.getBoundingClientRect();
    if (topPx < top || topPx > bottom - height / 8) scroller.scrollTop += topPx - top - height / 2;
  }

  /** Without a place, the caret goes to the message's end. */
  focus(id: number, place?: Place): void {
    this.list?.reveal(id);
    if (place) this.editors.get(id)?.focusAt(place);
    else this.editors.get(id)?.focusAtEnd();
  }

  /** Applies a change, or says why not. */
  change(change: (edits: Edits) => void): boolean {
    if (!this.canEdit()) return false;
    try {
      this.conversation?.edit(change);
      return true;
    } catch (error) {
      toastError(error);
      return false;
    }
  }

  // The rest is for the editors.

  edit(message: Message, change: (edits: Edits) => void): boolean {
    if (!this.mayTick(message)) return false;
    return this.change((edits) => {
      if (this.outline.isDraft(message)) this.actions.publish(edits, message);
      change(edits);
    });
  }

  keepUnwritten(text: string): void {
    this.strayKeys?.keep(text);
  }

  focused(editor: MessageEditor): void {
    const previous = this.active.peek()?.editor;
    this.active.value = { editor, state: editor.view.state };
    if (this.lastUsed !== editor.message) this.undoing.movedOn();
    this.lastUsed = editor.message;
    this.underDialog = undefined;
    if (this.mayChange(editor.message)) this.strayKeys?.typesIn(editor.message.id);
    this.used(editor, false);
    if (previous && previous !== editor) this.actions.tidyAfterClick(previous.message);
  }

  used(editor: MessageEditor, edited: boolean): void {
    if (edited && editor.view.hasFocus()) this.undoing.movedOn();
    else if (edited) this.undoing.changedAside(editor.message);
    if (this.active.peek()?.editor !== editor) return;
    this.active.value = { editor, state: editor.view.state };
    // Mentions need them.
    if (this.canEdit()) this.conversation?.loadParticipants();
    const place = this.outline.isDraft(editor.message) ? undefined : editor.place;
    this.conversation?.moveCursor(place, edited);
  }

  /** No editor is in use any more. */
  deactivate(): void {
    const previous = this.active.peek()?.editor;
    this.active.value = undefined;
    this.conversation?.moveCursor(undefined);
    if (previous) this.actions.tidy(previous.message);
  }

  perform(action: Action, editor: MessageEditor): void {
    if (action === "undo" || action === "redo") this.undoing.perform(action);
    else this.actions.perform(action, editor);
  }

  attach(editor: MessageEditor, files: readonly File[]): void {
    void attach(this, editor, files);
  }

  isErased(digest: string, message: number): boolean {
    const namesIt = ({ runs }: Message) => runs.some((it) => it.attributes.get("file") === digest);
    return !!this.document.message(message)?.erasures && !this.document.messages.some(namesIt);
  }

  openMessage(id: number): void {
    this.focus(id);
    this.reveal(id);
  }

  isReplyTo(message: Message, id: number): boolean {
    const reply = this.document.message(id);
    return reply?.parent === message.id && !reply.gone;
  }

  private redraw(list: VirtualList<Row>, rowsChanged: boolean): void {
    const peers = Map.groupBy(
      this.conversation?.presence.peers ?? [],
      (peer) => peer.place?.message,
    );
    const peersIn = (editor: MessageEditor): Peer[] => peers.get(editor.message) ?? [];
    const editors = [...this.editors.values()];
    const stale = editors.filter((editor) => editor.isStale(peersIn(editor)));
    const outline = `${this.document.outlineRevision} ${String(this.canEdit())}`;
    const newRows =
      rowsChanged ||
      outline !== this.shownOutline ||
      this.outline.hasRevived ||
      editors.some(
        ({ message }) => this.shownQuotes.get(message) !== this.outline.quoteOf(message),
      );
    if (stale.length === 0 && !newRows) return;
    const active = this.active.peek()?.editor.message;
    const follows =
      list.atEnd && list.scroller.scrollTop > 0 && (!active || this.outline.isDraft(active));
    holdStill(list.scroller, editors, () => {
      for (const editor of stale) editor.refresh(peersIn(editor));
      if (!newRows) return;
      this.shownOutline = outline;
      this.rows = this.outline.rows(this.canEdit(), this.inUse);
      list.setRows(this.rows);
    });
    if (follows && (active?.parent ?? 0) === 0) list.scrollToEnd();
    if (newRows) this.announceNewest();
  }

  private announceNewest(): void {
    const newest = this.document.messages.at(-1);
    if (
      this.conversation &&
      newest &&
      newest !== this.newest &&
      newest.author !== this.session.address
    ) {
      announce(
        `${this.nameOf(newest.author)} is writing ${newest.parent ? "a reply" : "a new message"}.`,
      );
    }
    this.newest = newest;
  }
}
