import { sameAttributes } from "./attributes";
import type { Item } from "./item";
import { ItemList } from "./item-list";
import type { Run } from "./ops";

export interface MessageHeader {
  readonly id: number;
  /** 0 at the top level. */
  readonly parent: number;
  readonly author: string;
  readonly timeMs: number;
}

export class Message implements MessageHeader {
  /** Where the last edit that came from another writer ended. */
  lastEdited: Item | undefined;
  readonly id: number;
  readonly parent: number;
  readonly author: string;
  /** The host's clock, or this device's until the message is saved. */
  timeMs: number;
  deleted = false;
  /** Everyone but the author whose changes to it are saved, in the order of their first. */
  editors: readonly string[] = [];
  /** When it was last changed. Within its first minute, this may be 0. */
  changedMs = 0;
  /** Grows when it is erased, and when a leap may have passed over that. */
  erasures = 0;
  /** Grows with every change to the message. */
  revision = 0;
  /** Most messages of a long conversation are never looked at, so items are made on first use. */
  private body: ItemList | readonly Run[];

  constructor(header: MessageHeader, runs: readonly Run[] = []) {
    this.id = header.id;
    this.parent = header.parent;
    this.author = header.author;
    this.timeMs = header.timeMs;
    this.body = runs;
  }

  get items(): ItemList {
    if (!(this.body instanceof ItemList)) this.body = new ItemList(this.body);
    return this.body;
  }

  get runs(): readonly Run[] {
    return this.body instanceof ItemList ? this.body.runs() : this.body;
  }

  /** A new message, without the unsaved edits of this one's items. */
  withSavedItems(): Message {
    if (!(this.body instanceof ItemList)) return new Message(this, this.body);
    const copy = new Message(this);
    copy.items.inherit(this.body);
    return copy;
  }

  get text(): string {
    return this.body instanceof ItemList
      ? this.body.slice().reduce((text, item) => text + item.char, "")
      : this.body.reduce((text, run) => text + run.text, "");
  }

  /** Whether an undo here may act on its items. */
  get isFollowed(): boolean {
    return this.body instanceof ItemList && this.body.restorations.followsAny;
  }

  /** Empties `ItemList.newMentions`, but makes no items. */
  forgetMentions(): void {
    if (this.body instanceof ItemList) this.body.newMentions.clear();
  }

  /** As `ItemList.leap`, but makes items only to tell which mentions are new. */
  leap(runs: readonly Run[], counts: readonly number[]): boolean {
    if (this.body instanceof ItemList) return this.body.leap(runs, counts);
    const before = this.body;
    const changed =
      runs.length !== before.length || runs.some((run, i) => !sameRun(run, before[i]));
    const isNews = changed && before.length + counts.length > 0;
    if (isNews && runs.some(({ attributes }) => attributes.has("mention")))
      return this.items.leap(runs, counts);
    this.body = runs;
    return changed;
  }

  /** A deleted message stays while it has items that nobody deleted. */
  get gone(): boolean {
    return this.deleted && this.items.length === 0;
  }
}

function sameRun(a: Run, b: Run | undefined): boolean {
  return (
    a.deleted === b?.deleted && a.text === b.text && sameAttributes(a.attributes, b.attributes)
  );
}
