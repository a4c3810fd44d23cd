import type { Node } from "prosemirror-model";
import {
  type Command,
  EditorState,
  type Selection,
  TextSelection,
  type Transaction,
} from "prosemirror-state";
import { ReplaceStep } from "prosemirror-transform";
import { DecorationSet, EditorView } from "prosemirror-view";
import {
  type Edits,
  fileOf,
  type Item,
  type LocalDocument,
  type Message,
  type Peer,
  type Place,
  samePlace,
  UndoHistory,
} from "../../client";
import { AddressEdits } from "./address-edits";
import { mendLink } from "./address-links";
import { CodeFolding } from "./code-folding";
import { copying } from "./copying";
import { deleteWordUpToAtom, settleSelection } from "./deleting";
import type { Action } from "./formats";
import { holdSelection } from "./held-selection";
import { actionKeys, editingKeys, keepCaretOutOfFile } from "./keys";
import { remembersCopies } from "./last-copy";
import { type LineRange, linesInUse, replaceLines } from "./line-ranges";
import { LocalEdits } from "./local-edits";
import { isRule, markdownTyping, OTHERS } from "./markdown-rules";
import { mentionAt } from "./mention-edits";
import { type Mentionable, mentioning } from "./mentioning";
import { pasting } from "./pasting";
import { pointer } from "./pointer";
import { Projection } from "./projection";
import { RemoteCarets } from "./remote-carets";
import { chooseCursors, selectionDecorations } from "./remote-cursors";
import { schema, fileIn, fileToDom } from "./schema";
import {
  clearForComposition,
  holdCaretOfComposition,
  isNativeEnter,
  partLines,
  typeLines,
  typeOverSelection,
} from "./typing-over";
import { fileView } from "../files/file-view";
import type { Shelf } from "../files/shelf";

/** Typing is undone in one piece unless it pauses this long. */
const UNDO_PAUSE_MS = 1500;
/** A larger change, such as a paste, is undone by itself. */
const KEYSTROKE_ITEMS = 2;

/** In a larger message the lines far from the screen follow later, or before a key can reach them. */
const LARGE_MESSAGE_ITEMS = 10_000;
const FAR_LINES_MS = 700;
const FAR_LINES_REST_PER_WORK = 10;
const JUMPS = /^(Home|End|PageUp|PageDown)$/;

/** Edits that cross can leave a reply a few. Each is costly to draw, and a program can write any number. */
const MOST_ANCHORS_OF_A_REPLY = 8;

/** The keys whose commands delete what is selected. */
const DELETES = /^(Backspace|Delete|Enter)$/;

/** ProseMirror reads a composition's last change from the page within this long of its end. */
const COMPOSITION_END_MS = 30;

/** Outlives editors, which come and go as the list scrolls. */
const histories = new WeakMap<Message, UndoHistory>();

export function historyOf(message: Message): UndoHistory {
  const history = histories.get(message) ?? new UndoHistory(message);
  histories.set(message, history);
  return history;
}

/** Lets undo go on in a document that replaces another. */
export function carryHistories(from: LocalDocument, to: LocalDocument): void {
  for (const message of from.messages) {
    const [history, heir] = [histories.get(message), to.message(message.id)];
    if (history && heir) histories.set(heir, history.carriedTo(heir));
  }
}

/** What an editor needs of the conversation around it. */
export interface EditorHost extends Mentionable {
  readonly id: string;
  readonly showAuthors: boolean;
  readonly shelf: Shelf;
  attach(editor: MessageEditor, files: readonly File[]): void;
  mayChange(message: Message): boolean;
  mayTick(message: Message): boolean;
  isErased(digest: string, message: number): boolean;
  /** Returns whether the change was made in full. */
  edit(message: Message, change: (edits: Edits) => void): boolean;
  /** The person entered this just after their message stopped taking edits. */
  keepUnwritten(text: string): void;
  focused(editor: MessageEditor): void;
  /** The person changed the text or the selection. */
  used(editor: MessageEditor, edited: boolean): void;
  perform(action: Action, editor: MessageEditor): void;
  openMessage(id: number): void;
  isReplyTo(message: Message, id: number): boolean;
  /** Refreshes the editors that are stale. */
  refresh(): void;
}

/**
 * A ProseMirror view of one message. Local changes go into the message at once. The message's other
 * changes are shown only when `refresh` is called, and never during an input method's composition.
 */
export class MessageEditor {
  readonly view: EditorView;
  readonly history: UndoHistory;
  readonly folding: CodeFolding;
  private readonly projection: Projection;
  private readonly carets: RemoteCarets;
  private readonly addressEdits = new AddressEdits();
  /** The last key, until an input follows it. */
  private pressed: KeyboardEvent | undefined;
  private shownRevision: number;
  private shownCursors: readonly Peer[] = [];
  private decorations = DecorationSet.empty;
  /** The revision up to which all lines are shown, counting what was typed here. */
  private wholeRevision: number;
  private farLinesTimer: ReturnType<typeof setTimeout> | undefined;
  private farLinesMs = FAR_LINES_MS;
  private needsAllLines = false;
  private isFocusing = false;
  /** Whether the composition under way has changed the text. It is undone whole, however slow. */
  private hasComposed = false;
  private crossingsTimer: ReturnType<typeof setTimeout> | undefined;
  /** An item of an address edited here, while someone else's edit of it may yet turn out to cross. */
  private linked: Item | undefined;
  /** When typing last left the caret, and after which item. */
  private typing: { timeMs: number; caret: Item | undefined } | undefined;

  constructor(
    element: HTMLElement,
    caretLayer: HTMLElement,
    readonly message: Message,
    private readonly host: EditorHost,
  ) {
    this.history = historyOf(message);
    this.projection = new Projection(message, host.showAuthors);
    this.projection.hiddenAnchors = new Set(this.anchorsWithoutReply());
    this.shownRevision = this.wholeRevision = message.revision;
    const plugins = [
      mentioning(host),
      ...markdownTyping(() => this.revert("undo")),
      editingKeys,
      actionKeys((action) => this.perform(action)),
      copying(host.id, message),
      remembersCopies,
      pasting({
        isReply: (id) => host.isReplyTo(message, id),
        hasFile: (digest, origin) => origin === host.id || host.shelf.seen.has(digest),
        isErased: (digest, from) => host.isErased(digest, from),
        attach: (files) => host.attach(this, files),
      }),
      pointer(
        (id) => host.openMessage(id),
        () => host.mayTick(message),
      ),
    ];
    const doc = schema.nodes.doc.create(null, this.projection.rebuild());
    this.folding = new CodeFolding(message, doc);
    this.folding.isFolded.subscribe((isFolded) => element.toggleAttribute("data-folded", isFolded));
    this.view = new EditorView(
      { mount: element },
      {
        state: EditorState.create({ doc, plugins }),
        editable: () => host.mayChange(message),
        decorations: () => this.decorations,
        dispatchTransaction: (tr) => this.dispatch(tr),
        nodeViews: { file: (node) => fileView(fileToDom(node), fileIn(node), host.shelf) },
        scrollThreshold: 24,
        scrollMargin: 48,
        attributes: ({ doc }) => ({
          class: isBlank(doc) ? "text blank" : "text",
          role: "textbox",
          tabindex: "0",
          "aria-multiline": "true",
          "aria-readonly": String(!host.mayChange(message)),
        }),
        handleDOMEvents: {
          focus: () => {
            this.restoreCaret();
            host.focused(this);
          },
          focusin: (view, event) => {
            if (this.pressed?.key !== "Tab") keepCaretOutOfFile(view, event);
          },
          cut: settleSelection,
          paste: settleSelection,
          compositionstart: (view) => {
            this.hasComposed = false;
            clearForComposition(view);
          },
          compositionend: () => {
            host.used(this, true);
            setTimeout(() => host.refresh(), COMPOSITION_END_MS);
          },
          beforeinput: (view, event) => {
            if (event.inputType === "insertText") typeOverSelection(view, event);
            if (event.inputType === "insertCompositionText") holdCaretOfComposition(view, event);
            if (event.inputType.startsWith("deleteWord")) deleteWordUpToAtom(view, event);
            // The browser's own undo, from its menu or a shake, knows nothing of other people.
            // It has one stack for the page, so it also comes here from Ctrl+Z in other fields.
            if (!event.inputType.startsWith("history")) return;
            event.preventDefault();
            if (view.hasFocus()) this.perform(event.inputType === "historyUndo" ? "undo" : "redo");
          },
          // Of the events for a composition's result, only this one can be cancelled.
          textInput: (view, event: InputEvent) => view.composing && typeLines(view, event),
          input: (view, event) => {
            if (!isNativeEnter(view, event, this.pressed)) partLines(view, event);
            this.pressed = undefined;
          },
          keydown: (view, event) => {
            const { key, ctrlKey, metaKey } = event;
            this.pressed = event;
            this.folding.open();
            trustSelection(view);
            if (ctrlKey || metaKey || JUMPS.test(key)) this.catchUp();
            if (DELETES.test(key) && !view.composing && !getSelection()?.isCollapsed)
              settleSelection(view);
          },
        },
      },
    );
    this.carets = new RemoteCarets(caretLayer, this.view);
    // Edits may have crossed while the message had no editor.
    if (message.items.crossings.arePending)
      this.crossingsTimer = setTimeout(() => this.showAllLines());
  }

  get place(): Place {
    const { anchor, head } = this.view.state.selection;
    const { message, projection } = this;
    return { message, anchor: projection.itemBefore(anchor), head: projection.itemBefore(head) };
  }

  /** Where a file or an inline reply goes. That is never inside a mention. */
  get itemAtSelectionEnd(): Item | undefined {
    const { $to } = this.view.state.selection;
    return this.projection.itemBefore(mentionAt($to)?.to ?? $to.pos);
  }

  /** Focuses the editor and runs a command, as a toolbar button does. */
  run(command: Command): void {
    this.view.focus();
    if (this.view.editable) command(this.view.state, this.view.dispatch, this.view);
  }

  /** `insert` adds an item to the message, after `left`. A caret that stands there goes on after it. */
  passCaretOver(left: Item | undefined, insert: () => Item): void {
    const { view } = this;
    this.catchUp();
    if (view.hasFocus()) document.dispatchEvent(new Event("selectionchange"));
    const { anchor, head } = this.place;
    const isThere =
      anchor === head &&
      this.projection.positionAfter(head) === this.projection.positionAfter(left);
    const caret = insert();
    if (!isThere || view.composing) return;
    this.show({ caret });
    this.host.used(this, false);
  }

  /** What is typed next is undone apart from what was typed so far. */
  endUndoStep(): void {
    this.typing = undefined;
  }

  focusAtEnd(): void {
    this.catchUp();
    this.focusOn(TextSelection.atEnd(this.view.state.doc));
  }

  focusAt({ anchor, head }: Place): void {
    this.catchUp();
    const [from = 1, to = from] = [anchor, head].map((it) => this.projection.positionAfter(it));
    this.focusOn(TextSelection.create(this.view.state.doc, from, to));
  }

  perform(action: Action): void {
    this.host.perform(action, this);
  }

  /** Undoes or redoes an edit of this message. Returns whether there was one. */
  revert(action: "undo" | "redo"): boolean {
    if (!(action === "undo" ? this.history.canUndo : this.history.canRedo)) return false;
    let caret: Item | undefined;
    this.host.edit(this.message, (edits) => (caret = this.history[action](edits)));
    this.typing = undefined;
    this.show({ caret });
    this.view.dispatch(this.view.state.tr.scrollIntoView());
    return true;
  }

  /** Whether `refresh` has anything to show. `peers` are those whose cursor is in this message. */
  isStale(peers: readonly Peer[]): boolean {
    if (this.view.composing) return false;
    const cursors = chooseCursors(peers, this.shownCursors);
    return (
      this.needsAllLines ||
      this.addressEdits.arePending ||
      this.shownRevision !== this.message.revision ||
      this.hidesOtherAnchors() ||
      this.view.editable !== this.host.mayChange(this.message) ||
      cursors.length !== this.shownCursors.length ||
      cursors.some((peer, i) => !samePlace(peer.place, this.shownCursors[i]?.place))
    );
  }

  refresh(peers: readonly Peer[]): void {
    // The caret may have moved without ProseMirror having heard yet, and must not be put back.
    if (this.view.hasFocus()) document.dispatchEvent(new Event("selectionchange"));
    if (this.addressEdits.arePending) this.dispatch(this.view.state.tr);
    const { history, host } = this;
    const mayChange = host.mayChange(this.message);
    if (mayChange && history.needsReconciling(host.author))
      host.edit(this.message, (edits) => history.reconcile(edits, host.author));
    const mend = mayChange && this.linked && mendLink(this.message, this.linked);
    if (mend) host.edit(this.message, mend);
    if (!this.linked?.masks) this.linked = undefined;
    this.shownCursors = chooseCursors(peers, this.shownCursors);
    this.needsAllLines ||= this.hidesOtherAnchors();
    this.projection.hiddenAnchors = new Set(this.anchorsWithoutReply());
    const isWhole = this.needsAllLines || this.message.items.length < LARGE_MESSAGE_ITEMS;
    // One's own typing puts the far lines off. Others' must not, or they would never come.
    if (isWhole || this.wholeRevision === this.message.revision) {
      clearTimeout(this.farLinesTimer);
      this.farLinesTimer = undefined;
    }
    this.needsAllLines = false;
    this.show({ range: isWhole ? undefined : linesInUse(this.view), byOthers: true });
    if (!isWhole) this.farLinesTimer ??= setTimeout(() => this.showAllLines(), this.farLinesMs);
  }

  /** Others' text comes late to a long message's far lines, and during a composition. */
  shows(item: Item): boolean {
    return this.projection.positionAfter(item) !== undefined;
  }

  /** How far down the screen a caret after this item would be. */
  topPxAfter(item: Item | undefined): number {
    this.folding.open();
    return this.view.coordsAtPos(this.projection.positionAfter(item) ?? 1, -1).top;
  }

  /** A function that says how far down the screen the character at `position` is by then. */
  track(position: number): () => number {
    const item = this.projection.itemBefore(position);
    let { doc } = this.view.state;
    let current = position;
    return () => {
      if (doc !== this.view.state.doc)
        current =
          this.projection.positionAfter(item) ??
          Math.min(current, this.view.state.doc.content.size);
      doc = this.view.state.doc;
      return this.view.coordsAtPos(current, -1).top;
    };
  }

  destroy(): void {
    clearTimeout(this.farLinesTimer);
    clearTimeout(this.crossingsTimer);
    this.carets.destroy();
    this.view.destroy();
  }

  private anchorsWithoutReply(): Item[] {
    const { message, host } = this;
    const counts = new Map<number, number>();
    return message.items.anchors.filter(({ attributes }) => {
      if (!attributes.has("reply")) return !fileOf(attributes);
      const reply = Number(attributes.get("reply"));
      const count = (counts.get(reply) ?? 0) + 1;
      counts.set(reply, count);
      return count > MOST_ANCHORS_OF_A_REPLY || !host.isReplyTo(message, reply);
    });
  }

  private hidesOtherAnchors(): boolean {
    const [due, hidden] = [this.anchorsWithoutReply(), this.projection.hiddenAnchors];
    return due.length !== hidden.size || due.some((item) => !hidden.has(item));
  }

  private catchUp(): void {
    if (this.wholeRevision !== this.message.revision) this.showAllLines();
  }

  private showAllLines(): void {
    const startMs = performance.now();
    this.needsAllLines = true;
    this.host.refresh();
    this.farLinesMs = Math.max(
      FAR_LINES_MS,
      FAR_LINES_REST_PER_WORK * (performance.now() - startMs),
    );
  }

  private focusOn(selection: Selection): void {
    const { view } = this;
    view.dispatch(view.state.tr.setSelection(selection));
    this.isFocusing = true;
    // ProseMirror focuses only what is editable.
    if (!view.editable) view.dom.focus();
    view.focus();
    this.isFocusing = false;
    view.dispatch(view.state.tr.scrollIntoView());
  }

  /**
   * A dialog that closes gives the focus back without a caret, and keys then go nowhere. `focusOn`
   * gets one at the start, and ProseMirror would undo a key that soon moved it back there.
   */
  private restoreCaret(): void {
    if (this.isFocusing || !this.view.dom.contains(getSelection()?.anchorNode ?? null))
      this.view.focus();
  }

  private dispatch(tr: Transaction): void {
    if (tr.docChanged || !tr.selection.empty) this.folding.open();
    const followed = this.addressEdits.follow(tr, this.view.composing);
    if (tr.docChanged && !this.write(tr, followed)) {
      const text = insertedBy(tr);
      if (text) this.host.keepUnwritten(text);
      this.show();
      return;
    }

    this.decorations = this.decorations.map(tr.mapping, tr.doc);
    if (tr.docChanged) this.carets.map(tr.mapping);
    this.view.updateState(this.view.state.apply(tr));
    this.host.used(this, tr.docChanged);
  }

  private write(tr: Transaction, followed: ReturnType<AddressEdits["follow"]>): boolean {
    const wasWhole = this.wholeRevision === this.message.revision;
    return this.host.edit(this.message, (edits) => {
      const { typing, projection } = this;
      const { head } = this.place;
      const isComposed = this.view.composing || tr.getMeta("composition") !== undefined;
      const pauseMs = isComposed && this.hasComposed ? Infinity : UNDO_PAUSE_MS;
      const goesOn = typing && performance.now() - typing.timeMs < pauseMs && typing.caret === head;
      this.hasComposed = isComposed;
      // An inline reply's first key has already put an anchor in another message.
      const earlier = edits.effects.length;
      new LocalEdits(edits, this.message, projection).apply(tr, this.view.state.selection);
      const effects = edits.effects.slice(earlier);
      const isTyping =
        isComposed ||
        effects.every((it) => it.kind !== "format" && it.items.length <= KEYSTROKE_ITEMS);
      const caret = projection.itemBefore(tr.selection.head);
      const addsLineAbove = caret === head && effects.every(({ kind }) => kind === "insert");
      const joins = followed === "composition" || (isTyping && goesOn === true && !isRule(tr));
      this.history.record(effects, joins, isRule(tr) || addsLineAbove ? head : undefined);
      // The key that replaces a selection is the first of what is typed there.
      const inserts = effects.filter(({ kind }) => kind === "insert");
      const isKey = inserts.length === 1 && inserts.every((it) => it.items.length === 1);
      this.typing =
        (isTyping || isKey) && !isRule(tr) ? { timeMs: performance.now(), caret } : undefined;
      const link = effects.find((it) => it.kind === "format" && it.patch.has("link"));
      if (followed) this.linked = link?.items[0];
      if (wasWhole) this.wholeRevision = this.message.revision;
    });
  }

  /** Brings some lines, or all, up to date. Without a `caret`, the selection stays with its items. */
  private show({
    caret,
    range,
    byOthers,
  }: { caret?: Item; range?: LineRange; byOthers?: boolean } = {}): void {
    const { projection, view } = this;
    const { tr, storedMarks, selection, doc } = view.state;
    const findSelection = holdSelection(projection, selection, caret);
    const lines = range ?? [0, doc.childCount];
    replaceLines(tr, lines, projection.rebuild(...lines));
    this.shownRevision = this.message.revision;
    if (!range) this.wholeRevision = this.message.revision;
    const [anchor, head] = findSelection();
    if (tr.docChanged && anchor && head)
      tr.setSelection(TextSelection.create(tr.doc, anchor, head));
    if (tr.docChanged) this.folding.open();
    tr.setMeta(OTHERS, byOthers);
    this.decorations = selectionDecorations(tr.doc, projection, this.shownCursors);
    this.carets.show(this.shownCursors, projection, (address) => this.host.nameOf(address));
    view.updateState(tr.docChanged ? view.state.apply(tr.setStoredMarks(storedMarks)) : view.state);
  }
}

/** For 200 ms after a focus, ProseMirror undoes any move to the very start, even a key's. */
function trustSelection(view: EditorView): void {
  (view as EditorView & { input: { lastFocus: number } }).input.lastFocus = 0;
}

function insertedBy({ steps }: Transaction): string {
  return steps
    .filter((step) => step instanceof ReplaceStep)
    .map(({ slice: { content } }) => content.textBetween(0, content.size, "\n"))
    .join("");
}

function isBlank({ childCount, firstChild }: Node): boolean {
  return childCount === 1 && firstChild?.content.size === 0 && !firstChild.attrs.line;
}
