import { Edits, LocalDocument, type Message } from "../../src/client";

/** Two people's copies of one message. Each edit is saved before the next is made. */
export class Pair {
  readonly mine = new LocalDocument();
  readonly theirs = new LocalDocument();
  readonly message: Message;

  constructor(text: string) {
    const edits = new Edits(this.mine, "me@a.example");
    this.message = edits.post(text);
    this.save(edits, this.theirs);
  }

  iDo(change: (edits: Edits, message: Message) => void): Edits {
    return this.change(this.mine, this.theirs, change);
  }

  theyDo(change: (edits: Edits, message: Message) => void): Edits {
    return this.change(this.theirs, this.mine, change);
  }

  private change(
    own: LocalDocument,
    other: LocalDocument,
    change: (edits: Edits, message: Message) => void,
  ): Edits {
    const edits = new Edits(own, "someone@a.example");
    const message = own.message(this.message.id);
    if (message) change(edits, message);
    this.save(edits, other);
    return edits;
  }

  private save(edits: Edits, other: LocalDocument): void {
    edits.document.confirm(edits.ops, 0);
    other.applyRemote({
      author: "me@a.example",
      writer: 1,
      number: 1,
      timeMs: 0,
      ops: edits.ops.map(({ op }) => op),
    });
  }
}

export function typeAt(position: number, text: string) {
  return (edits: Edits, message: Message) => {
    edits.insert(message, message.items.before(position), [{ text, attributes: new Map() }]);
  };
}

/** A seeded source of whole numbers from 0 up to a bound. */
export function randomFrom(seed: number): (bound: number) => number {
  let state = seed;
  return (bound) => {
    state = (Math.imul(state, 1664525) + 1013904223) >>> 0;
    return Math.floor((state / 2 ** 32) * bound);
  };
}
