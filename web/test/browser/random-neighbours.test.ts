// Alice types beside Bob's selections, compositions and undos. A model says where each character
// belongs, and whose it is. Set LATTICE_SEEDS=1,2,3 to try others.
import { expect, test } from "vitest";
import { randomFrom } from "../support/documents";
import { ALICE, BOB } from "../support/federation";
import { inputMethodOf, neighbours } from "../support/neighbours";

const SEEDS = (process.env.LATTICE_SEEDS ?? "1,2").split(",").map(Number);
const STEPS = 20;

interface Cell {
  readonly char: string;
  readonly owner: string;
  deleted?: boolean;
}

const textOf = (cells: readonly Cell[]) => cells.map(({ char }) => char).join("");

class Model {
  private readonly cells: Cell[] = [];
  private code = 0x4e00;

  get live(): Cell[] {
    return this.cells.filter((cell) => !cell.deleted);
  }

  /** Characters that nobody has typed yet. */
  fresh(count: number): string {
    return Array.from({ length: count }, () => String.fromCharCode(this.code++)).join("");
  }

  insert(left: Cell | undefined, text: string, owner: string): Cell[] {
    const cells = Array.from(text, (char) => ({ char, owner }));
    this.cells.splice(left ? this.cells.indexOf(left) + 1 : 0, 0, ...cells);
    return cells;
  }

  replace(old: readonly Cell[], text: string): Cell[] {
    for (const cell of old) cell.deleted = true;
    return this.insert(old.at(-1), text, BOB);
  }

  undo(old: readonly Cell[], typed: readonly Cell[]): void {
    for (const cell of typed) cell.deleted = true;
    for (const cell of old) this.insert(cell, cell.char, BOB);
  }
}

test.each(SEEDS)(
  "every character lands where it was typed, as its typist's: seed %i",
  async (seed) => {
    const random = randomFrom(Math.imul(seed, 0x9e3779b1));
    const model = new Model();
    const { bob, message, aliceTypes } = await neighbours(
      textOf(model.insert(undefined, model.fresh(30), ALICE)),
    );
    const inputMethod = await inputMethodOf(bob);
    const log: string[] = [];
    const isStored = () =>
      expect
        .poll(() => message.items.slice().map(({ char, author }) => `${char} ${author}`), {
          message: log.join(", "),
        })
        .toEqual(model.live.map(({ char, owner }) => `${char} ${owner}`));
    const isShown = () => bob.sees(textOf(model.live));
    const typeAt = (position: number) => {
      const text = model.fresh(1 + random(3));
      log.push(`Alice at ${position}`);
      model.insert(model.live[position - 1], text, ALICE);
      return aliceTypes(position, text);
    };
    const typeBeside = async (cells: readonly Cell[]) => {
      const start = () => model.live.findIndex((cell) => cell === cells[0]);
      if (random(3) > 0) await typeAt(start());
      if (random(3) > 0) await typeAt(start() + cells.length);
    };

    const typeOver = async () => {
      const from = random(model.live.length - 3);
      const old = model.live.slice(from, from + 3 + random(3));
      log.push(`Bob selects ${old.length} at ${from}`);
      await bob.point(0, textOf(old), "select");
      await typeBeside(old);
      await isShown();
      const [first, last] = [textOf(old.slice(0, 1)), textOf(old.slice(-1))];
      const text = [first, last, first + model.fresh(2) + last, model.fresh(3)][random(4)] ?? "";
      await inputMethod.commit(text);
      const typed = model.replace(old, text);
      if (random(2)) return;
      await isStored();
      await typeBeside(typed);
      await isShown();
      log.push("Bob undoes");
      await bob.press("Control+z");
      model.undo(old, typed);
    };

    const compose = async () => {
      const left = model.live[random(model.live.length)];
      log.push(`Bob composes after ${left?.char}`);
      await bob.point(0, left?.char ?? "");
      await inputMethod.compose("きょう");
      const kana = model.insert(left, "きょう", BOB);
      await isStored();
      await typeBeside(kana);
      const word = model.fresh(2);
      await inputMethod.compose(word);
      await inputMethod.commit(word);
      model.replace(kana, word);
    };

    for (let step = 0; step < STEPS; step++) {
      await (random(3) === 0 || model.live.length < 8 ? compose() : typeOver());
      await isStored();
      await isShown();
    }
  },
);
