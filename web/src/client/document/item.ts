import type { Attributes } from "./attributes";
import type { Span } from "./ops";

/** Starts a line, and carries the line's attributes. */
export const LINE_MARKER = "\n";
/** Anchors an inline reply. */
export const ANCHOR_MARKER = "\ufffc";

/** For each key, the number of unsaved formats that hide incoming ones. */
export class Masks extends Map<string, number> {
  /** How many formats have been made under these masks, and how many of them have come back. */
  made = 0;
  confirmed = 0;

  /** `saved` is what the item has without those formats. */
  constructor(public saved: Attributes) {
    super();
  }
}

/**
 * One code point. Items never move or vanish, so a reference to one is a position that follows
 * every edit. Carets, remote cursors and undo are all built on that.
 */
export class Item {
  deleted = false;
  /** Greater for an item of its list that was deleted later here. 0 if it came deleted. */
  deletedAt = 0;
  /** Inserted here, and its entry has not come back from the host. */
  unsaved = false;
  /**
   * Of a delete made here: "unsaved" until its entry comes back, and "repeated" for good if the host
   * ordered someone else's delete of the item first.
   */
  deletion: "unsaved" | "repeated" | undefined;
  /** Set while it has unsaved formats. */
  masks: Masks | undefined;
  /** Who inserted it. Snapshots do not say. */
  author: string | undefined;
  /** Where it stands; undefined for an item of no list. */
  chunk: Chunk | undefined;

  constructor(
    readonly char: string,
    public attributes: Attributes,
  ) {}

  /** Whose text it is: its author's, unless that one brought it back. */
  get writer(): string | undefined {
    return this.chunk?.list.restorations.writerOf(this);
  }

  /** Whether it describes the first line wherever it stands. See first-line.ts. */
  get isFirstMarker(): boolean {
    return this.char === LINE_MARKER && this.attributes.get("first") === "1";
  }
}

/** Neighbouring items of a list, with how many of them are saved and how many live. */
export class Chunk {
  saved = 0;
  live = 0;

  constructor(
    readonly list: { readonly restorations: { writerOf(item: Item): string | undefined } },
    readonly items: Item[],
  ) {
    for (const item of items) this.adopt(item);
  }

  adopt(item: Item): void {
    item.chunk = this;
    if (!item.unsaved) this.saved++;
    if (!item.deleted) this.live++;
  }
}

export function itemsOf({ text, attributes }: Span): Item[] {
  return Array.from(text, (char) => new Item(char, attributes));
}
