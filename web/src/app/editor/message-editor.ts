import type { Node } from "prosemirror-model";
import { type Command, EditorState, TextSelection, type Transaction } from "prosemirror-state";
import { DecorationSet, EditorView } from "prosemirror-view";
import {
  type Edits,
  type Item,
  type Message,
  type Peer,
  type Place,
  samePlace,
  UndoHistory,
} from "../../client";
import { copying } from "./copying";
import type { Action } from "./formats";
import { actionKeys, editingKeys } from "./keys";
import { type LineRange, linesInUse, replaceLines } from "./line-ranges";
import { followAddressText } from "./link-commands";
import { LocalEdits } from "./local-edits";
import { markdownRules } from "./markdown-rules";
import { pasting } from "./pasting";
import { pointer } from "./pointer";
import { Projection } from "./projection";
import { chooseCursors, cursorDecorations } from "./remote-cursors";
import { schema } from "./schema";

/** Typing is undone in one piece unless it pauses this long. */
const UNDO_PAUSE_MS = 1500;
/** A larger change, such as a paste, is undone by itself. */
const KEYSTROKE_ITEMS = 2;

/** While a larger message keeps changing, only the lines near the screen are kept up to date. */
const LARGE_MESSAGE_ITEMS = 10_000;
const QUIET_MS = 700;

/** ProseMirror reads a composition's last change from the page within this long of its end. */
const COMPOSITION_END_MS = 30;

/** Outlives editors, which come and go as the list scrolls. */
const histories = new WeakMap<Message, UndoHistory>();

/** What an editor needs of the conversation around it. */
export interface EditorHost {
  readonly showAuthors: boolean;
  /** Whoever is using the editor. */
  readonly author: string;
  canEdit(): boolean;
  nameOf(address: string): string;
  /** Returns whether the change was made in full. */
  edit(message: Message, change: (edits: Edits) => void): boolean;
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
  private readonly projection: Projection;
  private shownRevision: number;
  private shownCursors: readonly Peer[] = [];
  private decorations = DecorationSet.empty;
  private quietTimer: ReturnType<typeof setTimeout> | undefined;
  private needsAllLines = false;
  /** When typing last left the caret, and after which item. */
  private typing: { timeMs: number; caret: Item | undefined } | undefined;

  constructor(
    element: HTMLElement,
    readonly message: Message,
    private readonly host: EditorHost,
  ) {
    this.history = histories.get(message) ?? new UndoHistory(message);
    histories.set(message, this.history);
    this.projection = new Projection(message, host.showAuthors);
    this.shownRevision = message.revision;
    const plugins = [
      markdownRules,
      editingKeys,
      actionKeys((action) => this.perform(action)),
      copying,
      pasting((id) => host.isReplyTo(message, id)),
      pointer((id) => host.openMessage(id)),
    ];
    const doc = schema.nodes.doc.create(null, this.projection.rebuild());
    this.view = new EditorView(
      { mount: element },
      {
        state: EditorState.create({ doc, plugins }),
        editable: () => host.canEdit(),
        decorations: () => this.decorations,
        dispatchTransaction: (tr) => this.dispatch(tr),
        scrollThreshold: 24,
        scrollMargin: 48,
        attributes: ({ doc }) => ({
          class: isBlank(doc) ? "text blank" : "text",
          role: "textbox",
          tabindex: "0",
          "aria-multiline": "true",
          "aria-readonly": String(!host.canEdit()),
        }),
        handleDOMEvents: {
          focus: () => {
            this.restoreCaret();
            host.focused(this);
          },
          compositionend: () => {
            host.used(this, true);
            setTimeout(() => host.refresh(), COMPOSITION_END_MS);
          },
          // The browser's own undo, from its menu or a shake, knows nothing of other people.
          beforeinput: (_view, event) => {
            if (!event.inputType.startsWith("history")) return;
            event.preventDefault();
            this.perform(event.inputType === "historyUndo" ? "undo" : "redo");
          },
        },
      },
    );
  }

  get place(): Place {
    const { anchor, head } = this.view.state.selection;
    const { message, projection } = this;
    return { message, anchor: projection.itemBefore(anchor), head: projection.itemBefore(head) };
  }

  get itemAtSelectionEnd(): Item | undefined {
    return this.projection.itemBefore(this.view.state.selection.to);
  }

  /** Focuses the editor and runs a command, as a toolbar button does. */
  run(command: Command): void {
    this.view.focus();
    command(this.view.state, this.view.dispatch, this.view);
  }

  focusAtEnd(): void {
    // ProseMirror focuses only what is editable.
    if (!this.view.editable) this.view.dom.focus();
    this.run(({ tr }, dispatch) => {
      dispatch?.(tr.setSelection(TextSelection.atEnd(tr.doc)).scrollIntoView());
      return true;
    });
  }

  perform(action: Action): void {
    if (action !== "undo" && action !== "redo") {
      this.host.perform(action, this);
    } else if (action === "undo" ? this.history.canUndo : this.history.canRedo) {
      let caret: Item | undefined;
      this.host.edit(this.message, (edits) => (caret = this.history[action](edits)));
      this.typing = undefined;
      this.show(caret && { message: this.message, anchor: caret, head: caret });
      this.view.dispatch(this.view.state.tr.scrollIntoView());
    }
  }

  /** Whether `refresh` has anything to show. `peers` are those whose cursor is in this message. */
  isStale(peers: readonly Peer[]): boolean {
    if (this.view.composing) return false;
    const cursors = chooseCursors(peers, this.shownCursors);
    return (
      this.needsAllLines ||
      this.shownRevision !== this.message.revision ||
      this.view.editable !== this.host.canEdit() ||
      cursors.length !== this.shownCursors.length ||
      cursors.some((peer, i) => !samePlace(peer.place, this.shownCursors[i]?.place))
    );
  }

  refresh(peers: readonly Peer[]): void {
    // The caret may have moved without ProseMirror having heard yet, and must not be put back.
    if (this.view.hasFocus()) document.dispatchEvent(new Event("selectionchange"));
    const { history, host } = this;
    if (history.needsReconciling(host.author))
      host.edit(this.message, (edits) => history.reconcile(edits, host.author));
    this.shownCursors = chooseCursors(peers, this.shownCursors);
    clearTimeout(this.quietTimer);
    if (this.needsAllLines || this.message.items.length < LARGE_MESSAGE_ITEMS) {
      this.needsAllLines = false;
      this.show();
      return;
    }
    this.show(this.place, linesInUse(this.view));
    this.quietTimer = setTimeout(() => {
      this.needsAllLines = true;
      this.host.refresh();
    }, QUIET_MS);
  }

  /** How far down the screen a caret after this item would be. */
  topPxAfter(item: Item | undefined): number {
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
    clearTimeout(this.quietTimer);
    this.view.destroy();
  }

  /** A dialog that closes gives the focus back without a caret, and keys then go nowhere. */
  private restoreCaret(): void {
    if (!this.view.dom.contains(getSelection()?.anchorNode ?? null)) this.view.focus();
  }

  private dispatch(tr: Transaction): void {
    if (tr.docChanged && !this.view.composing) followAddressText(tr);
    if (tr.docChanged && !this.write(tr)) {
      this.show();
      return;
    }

    this.decorations = this.decorations.map(tr.mapping, tr.doc);
    this.view.updateState(this.view.state.apply(tr));
    this.host.used(this, tr.docChanged);
  }

  private write(tr: Transaction): boolean {
    return this.host.edit(this.message, (edits) => {
      const { typing, projection } = this;
      const goesOn =
        typing && Date.now() - typing.timeMs < UNDO_PAUSE_MS && typing.caret === this.place.head;
      new LocalEdits(edits, this.message, projection).apply(tr);
      const isTyping =
        this.view.composing ||
        edits.effects.every((it) => it.kind !== "format" && it.items.length <= KEYSTROKE_ITEMS);
      this.history.record(edits.effects, isTyping && goesOn === true);
      const caret = projection.itemBefore(tr.selection.head);
      this.typing = isTyping ? { timeMs: Date.now(), caret } : undefined;
    });
  }

  /** Brings the view up to date. The selection stays with its characters. */
  private show(place = this.place, range: LineRange = [0, this.view.state.doc.childCount]): void {
    const { projection, view } = this;
    const { tr, storedMarks } = view.state;
    replaceLines(tr, range, projection.rebuild(...range));
    this.shownRevision = this.message.revision;
    const anchor = projection.positionAfter(place.anchor);
    const head = projection.positionAfter(place.head);
    if (tr.docChanged && anchor && head)
      tr.setSelection(TextSelection.create(tr.doc, anchor, head));
    this.decorations = cursorDecorations(tr.doc, projection, this.shownCursors, (address) =>
      this.host.nameOf(address),
    );
    view.updateState(tr.docChanged ? view.state.apply(tr.setStoredMarks(storedMarks)) : view.state);
  }
}

function isBlank({ childCount, firstChild }: Node): boolean {
  return childCount === 1 && firstChild?.content.size === 0 && !firstChild.attrs.line;
}
