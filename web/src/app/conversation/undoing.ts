import { keydownHandler } from "prosemirror-keymap";
import type { Message } from "../../client";
import { ACTIONS } from "../editor/formats";
import { Upload } from "../files/uploads";
import { uploadToUndo } from "./attaching";
import { plainText } from "./outline";
import type { Scene } from "./scene";

/**
 * Which message undo and redo act on. That is the one with the caret, but a tick changes a message
 * without moving the caret there, so the ticks made since then come first.
 */
export class Undoing {
  private readonly ticked: Message[] = [];
  /** What each undo since then took from `ticked` or cancelled, if anything. */
  private readonly undone: (Message | Upload | undefined)[] = [];

  private readonly keys = keydownHandler({
    [ACTIONS.undo.key]: () => this.perform("undo"),
    [ACTIONS.redo.key]: () => this.perform("redo"),
    "Mod-y": () => this.perform("redo"),
  });

  constructor(private readonly stage: Scene) {}

  /** The person has changed a message that does not have the caret. */
  changedAside(message: Message): void {
    this.ticked.push(message);
    this.undone.length = 0;
  }

  /** The person has typed, or turned to another message. */
  movedOn(): void {
    this.ticked.length = this.undone.length = 0;
  }

  /** Returns whether there was anything to undo or redo. */
  perform(action: "undo" | "redo"): boolean {
    const { stage, ticked, undone } = this;
    const aside = (action === "undo" ? ticked : undone).pop();
    if (!stage.canEdit()) return false;
    if (aside instanceof Upload) {
      void new Upload(aside.file, aside.destination).run(stage.session);
      return true;
    }
    const message = aside ?? this.current;
    if (!message) return false;
    const upload = action === "undo" && uploadToUndo(stage, message);
    if (upload) {
      upload.end();
      undone.push(upload);
      return true;
    }
    if (!stage.editors.has(message.id)) stage.list?.reveal(message.id);
    const editor = stage.editors.get(message.id);
    if (!editor?.revert(action)) return false;
    if (action === "undo") undone.push(aside);
    else if (aside) ticked.push(aside);
    if (aside) stage.scrollTo(editor.place);
    else if (!editor.view.hasFocus()) stage.focus(message.id, editor.place);
    return true;
  }

  /** Takes the keys that are pressed outside every field. */
  handleKey(event: KeyboardEvent): void {
    const { target } = event;
    const inField = target instanceof Element && target.closest(".text, input, textarea, dialog");
    // A keymap needs a view, though these keys use none.
    const [editor] = this.stage.editors.values();
    if (!inField && editor && this.keys(editor.view, event)) event.preventDefault();
  }

  /** One that was emptied and left counts too, since undo can erase nothing there. */
  private get current(): Message | undefined {
    const { lastUsed, editors } = this.stage;
    const hasCaret = lastUsed && editors.get(lastUsed.id)?.view.hasFocus();
    return lastUsed && (hasCaret || plainText(lastUsed) === "") ? lastUsed : undefined;
  }
}
