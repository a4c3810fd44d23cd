import { type Command, EditorState, TextSelection } from "prosemirror-state";
import { expect } from "vitest";
import { LocalEdits } from "../../src/app/editor/local-edits";
import { Projection } from "../../src/app/editor/projection";
import { lineAttrs, schema } from "../../src/app/editor/schema";
import { UndoHistory } from "../../src/client";
import { settle, type Tab } from "./tab";

/** A tab's message as an editor changes it, with no page. Each command is undone by itself. */
export class ViewlessEditor {
  private readonly projection: Projection;
  private state: EditorState;

  constructor(
    readonly tab: Tab,
    readonly history = new UndoHistory(tab.message),
  ) {
    this.projection = new Projection(tab.message, false);
    this.state = this.rebuilt();
  }

  /** Such as `h1 Plan`. */
  get lines(): string[] {
    return this.state.doc.children.map((node) => {
      const { line, checked } = lineAttrs(node);
      return line ? `${line}${checked ? "+" : ""} ${node.textContent}` : node.textContent;
    });
  }

  /** Selects the first place with these words, or puts the caret at one end of it. */
  at(words: string, how: "select" | "start" | "end" = "select"): this {
    const text = this.projection.slice(0, Infinity).reduce((all, { char }) => all + char, "");
    expect(text).toContain(words);
    const [from, to] = [text.indexOf(words) - 1, text.indexOf(words) - 1 + words.length];
    return this.select(how === "end" ? to : from, how === "start" ? from : to);
  }

  /** By the number of items on the left, without the first line's marker. */
  select(from: number, to = from): this {
    const { projection, state } = this;
    const [anchor = 1, head] = [from, to].map((index) =>
      projection.positionAfter(
        projection.leftOf(Math.min(index + 1, projection.indexAt(Infinity))),
      ),
    );
    this.state = state.apply(state.tr.setSelection(TextSelection.create(state.doc, anchor, head)));
    return this;
  }

  run(...commands: Command[]): this {
    const { conversation, message } = this.tab;
    let joins = false;
    for (const command of commands)
      command(this.state, (tr) => {
        conversation.edit((edits) => {
          new LocalEdits(edits, message, this.projection).apply(tr, this.state.selection);
          this.history.record(edits.effects, joins);
          joins ||= edits.effects.length > 0;
        });
        this.state = this.state.apply(tr);
      });
    return this;
  }

  perform(action: "undo" | "redo"): this {
    this.tab.conversation.edit((edits) => this.history[action](edits));
    this.state = this.rebuilt();
    return this;
  }

  /** Returns whether it had to put something right. */
  refresh(): boolean {
    const { tab, history } = this;
    const isDue = history.needsReconciling(tab.address);
    if (isDue) tab.conversation.edit((edits) => history.reconcile(edits, tab.address));
    this.state = this.rebuilt();
    return isDue;
  }

  private rebuilt(): EditorState {
    return EditorState.create({ doc: schema.nodes.doc.create(null, this.projection.rebuild()) });
  }
}

/** The host takes the editors' deltas in this order. Then they put right what they can. */
export async function exchange(...editors: ViewlessEditor[]): Promise<void> {
  for (let round = 0; round < 20; round++) {
    for (const { tab } of editors) await settle(tab);
    await settle(...editors.map(({ tab }) => tab));
    const mended = editors.map((editor) => editor.refresh());
    if (!mended.includes(true)) return;
  }
  expect.unreachable("The editors never stopped correcting.");
}

/** One command for each key. */
export function keys(text: string): Command[] {
  return Array.from(text, (key) => (state, dispatch) => {
    dispatch?.(state.tr.insertText(key));
    return true;
  });
}

export const backspace: Command = ({ tr, selection: { from, to, empty } }, dispatch) => {
  dispatch?.(tr.delete(empty ? from - 1 : from, to));
  return true;
};
