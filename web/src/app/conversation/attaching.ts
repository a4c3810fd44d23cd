import {
  type Item,
  LINE_MARKER,
  type Message,
  newSecret,
  type Span,
  UndoHistory,
} from "../../client";
import { historyOf, type MessageEditor } from "../editor/message-editor";
import { isPicture } from "../files/shelf";
import { type Arrival, type Destination, Upload, uploads } from "../files/uploads";
import { caughtUp } from "./dozing";
import { isGone } from "./outline";
import { OwnMessage, spanOf } from "./own-message";
import type { Scene } from "./scene";

/** By which another page finds a file's place. */
const LETTERS_BEFORE = 24;

export function chooseFiles(stage: Scene, editor: MessageEditor): void {
  const input = Object.assign(document.createElement("input"), { type: "file", multiple: true });
  input.onchange = () => void attach(stage, editor, [...(input.files ?? [])]);
  input.click();
}

/** Uploads files in turn, and puts each where the caret is now, whatever is typed meanwhile. */
export async function attach(
  stage: Scene,
  editor: MessageEditor,
  files: readonly File[],
): Promise<void> {
  editor.endUndoStep();
  stage.undoing.movedOn();
  const queue = files.map((file) => new Upload(file, new Attachment(stage, editor)));
  for (const upload of queue) await upload.run(stage.session);
}

/** The upload that undo would take back next in a message, had its file arrived. */
export function uploadToUndo(stage: Scene, message: Message): Upload | undefined {
  return uploads.value.findLast(
    ({ destination: to }) =>
      to instanceof Attachment &&
      to.stage.current === stage &&
      to.message.id === message.id &&
      !to.own.isSent.value &&
      historyOf(message).endsBefore(to.turn),
  );
}

/** The place that a file was given, in its message and among the steps of undo, until it arrives. */
class Attachment implements Destination {
  readonly message: Message;
  readonly own: OwnMessage;
  private readonly left: Item | undefined;
  readonly turn = UndoHistory.takeTurn();
  /** Those that were attached before it, and had not arrived by then. */
  private readonly ahead = uploads.value.map(({ destination }) => destination);
  private item: Item | undefined;

  constructor(
    readonly stage: Scene,
    { message, itemAtSelectionEnd }: MessageEditor,
  ) {
    this.message = message;
    this.left = itemAtSelectionEnd;
    const end = message.items.visiblePositionAfter(this.left);
    const letters = message.items.slice(Math.max(0, end - LETTERS_BEFORE), end);
    const parents = [];
    for (let id = message.parent; id !== 0; id = stage.document.message(id)?.parent ?? 0)
      parents.push(id);
    this.own = new OwnMessage({
      address: stage.author,
      conversation: stage.id,
      message: message.id,
      upload: crypto.randomUUID().slice(-12),
      ahead: this.ahead.flatMap(({ own }) => own.label.upload ?? []),
      wasGone: isGone(message),
      position: message.items.positionAfter(letters.at(-1)),
      before: letters.map(({ char }) => char).join(""),
      parents,
      key: newSecret(),
      isSent: false,
    });
  }

  async receive(arrival: Arrival): Promise<void> {
    const { info, file } = arrival;
    const { own } = this;
    const { conversation, list } = this.stage.current;
    if (conversation && list && !own.isDue) await caughtUp(conversation, arrival.cancelled);
    const { current } = this.stage;
    const target =
      current === this.stage ? this.message : current.document.message(this.message.id);
    if (isPicture(file)) current.shelf.keep(info, Promise.resolve(file));
    if (!target || !current.list || !current.mayChange(target) || own.isDue)
      await own.post(arrival, (id) => current.document.message(id) !== undefined);
    else if (isGone(target) && !own.label.wasGone) own.offer();
    else this.insert(spanOf(info, own.label.upload), current, target);
  }

  /** The editor shows it as it does others' edits, which spare the selection and a composition. */
  private insert(span: Span, stage: Scene, message: Message): void {
    const left = this.leftIn(message);
    const write = () => {
      stage.edit(message, (edits) => {
        [this.item] = edits.insert(message, left, [span]);
        historyOf(message).recordLate(edits.effects.slice(-1), this.turn);
      });
      if (!this.item) throw new Error("Its message could not take it.");
      return this.item;
    };
    const editor = stage.editors.get(message.id);
    if (editor) editor.passCaretOver(left, write);
    else write();
  }

  private leftIn(message: Message): Item | undefined {
    const { items } = message;
    const latest = (item: Item | undefined) => {
      const heir = items.heirOf(item);
      return heir && historyOf(message).latest(heir);
    };
    const arrived = this.ahead.map((it) => it instanceof Attachment && latest(it.item));
    // A new snapshot knows nothing of the old one's items.
    let left = this.left && (latest(this.left) ?? items.before(items.length));
    const position = items.visiblePositionAfter(left);
    for (const [i, next] of items.slice(position, position + arrived.length + 1).entries()) {
      const describesFirstLine = position + i === 0 && next.char === LINE_MARKER;
      if (!describesFirstLine && !arrived.includes(next)) break;
      left = next;
    }
    return left;
  }
}

/** For the list of messages: files that are dropped beside the editors go into a new message. */
export function dropHandlers(stage: Scene) {
  const takes = (event: DragEvent) => {
    const isDue = !event.defaultPrevented && event.dataTransfer?.types.includes("Files");
    if (isDue) event.preventDefault(); // Otherwise the browser leaves the app to show the file.
    return isDue && stage.canEdit();
  };
  const onDrop = (event: DragEvent) => {
    if (!takes(event)) return;
    stage.actions.write(0);
    const editor = stage.editors.get(stage.outline.composer.id);
    if (editor) stage.attach(editor, [...(event.dataTransfer?.files ?? [])]);
  };
  return { onDragOver: takes, onDrop };
}
