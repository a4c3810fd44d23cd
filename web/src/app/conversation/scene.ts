import type { Signal } from "@preact/signals";
import type { EditorState } from "prosemirror-state";
import type { Conversation, Edits, LocalDocument, Message, Place } from "../../client";
import type { Session } from "../account/session";
import type { MessageEditor } from "../editor/message-editor";
import type { Shelf } from "../files/shelf";
import type { VirtualList } from "../ui/virtual-list";
import type { Outline, Row } from "./outline";

/** What the parts of a `Stage` may use of it. That class says what each member means. */
export interface Scene {
  readonly id: string;
  readonly author: string;
  readonly session: Session;
  readonly document: LocalDocument;
  readonly conversation?: Conversation | undefined;
  readonly outline: Outline;
  readonly shelf: Shelf;
  readonly rows: readonly Row[];
  readonly list: VirtualList<Row> | undefined;
  readonly editors: ReadonlyMap<number, MessageEditor>;
  readonly active: Signal<{ editor: MessageEditor; state: EditorState } | undefined>;
  readonly lastUsed: Message | undefined;
  readonly current: Scene;
  readonly actions: { write(parent: number): void; delete(message: Message): void; leave(): void };
  readonly undoing: { movedOn(): void };
  canEdit(): boolean;
  mayChange(message: Message): boolean;
  change(change: (edits: Edits) => void): boolean;
  edit(message: Message, change: (edits: Edits) => void): boolean;
  attach(editor: MessageEditor, files: readonly File[]): void;
  focus(id: number, place?: Place): void;
  resume(message: Message, place?: Place): void;
  deactivate(): void;
  scrollTo(place: Omit<Place, "anchor">): void;
  refresh(rowsChanged?: boolean): void;
}
