import { signal } from "@preact/signals";
import {
  ANCHOR_MARKER,
  attributesOfFile,
  type FileInfo,
  HttpError,
  type Item,
  LINE_MARKER,
  type Message,
  newSecret,
  type Span,
  UndoHistory,
} from "../../client";
import type { Session } from "../account/session";
import { historyOf, type MessageEditor } from "../editor/message-editor";
import { isPicture } from "../files/shelf";
import { type Destination, Upload, uploads } from "../files/uploads";
import { isUnanswered } from "../ui/explanations";
import { toast } from "../ui/toasts";
import { isGone } from "./outline";
import type { Stage } from "./stage";

const DELETED = "Its message has been deleted. Try again to add it as a message of its own.";

export function chooseFiles(stage: Stage, editor: MessageEditor): void {
  const input = Object.assign(document.createElement("input"), { type: "file", multiple: true });
  input.onchange = () => void attach(stage, editor, [...(input.files ?? [])]);
  input.click();
}

/** Uploads files in turn, and puts each where the caret is now, whatever is typed meanwhile. */
export async function attach(
  stage: Stage,
  editor: MessageEditor,
  files: readonly File[],
): Promise<void> {
  editor.endUndoStep();
  stage.undoing.movedOn();
  const queue = files.map((file) => new Upload(file, new Attachment(stage, editor)));
  for (const upload of queue) await upload.run(stage.session);
}

/** The upload that undo would take back next in a message, had its file arrived. */
export function uploadToUndo(stage: Stage, message: Message): Upload | undefined {
  return uploads.value.findLast(
    ({ destination: to }) =>
      to instanceof Attachment &&
      to.stage.current === stage &&
      to.message.id === message.id &&
      !to.isSent.value &&
      historyOf(message).endsBefore(to.turn),
  );
}

/** The place that a file was given, in its message and among the steps of undo, until it arrives. */
class Attachment implements Destination {
  readonly address: string;
  readonly conversation: string;
  readonly message: Message;
  readonly isSent = signal(false);
  private readonly left: Item | undefined;
  private readonly wasGone: boolean;
  readonly turn = UndoHistory.takeTurn();
  /** Those that were attached before it, and had not arrived by then. */
  private readonly ahead = uploads.value.map(({ destination }) => destination);
  private item: Item | undefined;
  private hasLostMessage = false;
  private key = newSecret();
  /** Those that a message of its own could still answer, nearest first. */
  private parents: number[] | undefined;

  constructor(
    readonly stage: Stage,
    { message, itemAtSelectionEnd }: MessageEditor,
  ) {
    this.address = stage.author;
    this.conversation = stage.id;
    this.message = message;
    this.left = itemAtSelectionEnd;
    this.wasGone = isGone(message);
  }

  async receive(info: FileInfo, file: File, session: Session): Promise<void> {
    const { current } = this.stage;
    const span = { text: ANCHOR_MARKER, attributes: attributesOfFile(info) };
    const target =
      current === this.stage ? this.message : current.document.message(this.message.id);
    if (isPicture(file)) current.shelf.keep(info, Promise.resolve(file));
    if (
      !target ||
      !current.list ||
      !current.canEdit() ||
      this.hasLostMessage ||
      this.isSent.value
    ) {
      await this.post(span, session);
      toast(`${info.name} was sent as a message of its own.`);
    } else if (isGone(target) && !this.wasGone) {
      this.hasLostMessage = true;
      throw new Error(DELETED);
    } else {
      this.insert(span, current, target);
    }
  }

  private async post(span: Span, session: Session): Promise<void> {
    const parents = (this.parents ??= this.survivingAncestors());
    const wasSent = this.isSent.value;
    this.isSent.value = true;
    try {
      await session.api.post(this.conversation, parents[0] ?? 0, [span], this.key);
    } catch (error) {
      if (isUnanswered(error)) throw error;
      const status = error instanceof HttpError && error.status;
      // These say nothing of an earlier try.
      if (wasSent && (status === 401 || status === 429)) throw error;
      this.isSent.value = false;
      this.key = newSecret(); // A repeat would only get the same refusal.
      if (status !== 404 || parents.shift() === undefined) throw error;
      await this.post(span, session);
    }
  }

  private survivingAncestors(): number[] {
    const { document, current } = this.stage;
    const ids = [];
    for (let id = this.message.parent; id !== 0; id = document.message(id)?.parent ?? 0)
      ids.push(id);
    return ids.filter((id) => current.document.message(id));
  }

  /** The editor shows it as it does others' edits, which spare the selection and a composition. */
  private insert(span: Span, stage: Stage, message: Message): void {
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
export function dropHandlers(stage: Stage) {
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
