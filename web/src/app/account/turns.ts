// What tabs must know of each other's changes of access at once, without reading the database.
import type { Submission } from "../../client";
import { effectOf } from "../../client/session/turns";

const TURN_KEY = "lattice.1.turn";
const CHANGE_KEY = "lattice.1.change";

/** The time, unless the clock has been put back. */
export function nextTurn(): number {
  const turn = Math.max(Date.now(), read(TURN_KEY) + 1);
  write(TURN_KEY, turn);
  return turn;
}

/** The turns of the last changes of access, in any conversation, as one tab sees them. */
export class AccessChanges {
  /** Those up to this one need not be told of again. */
  private known = 0;
  private others = 0;

  note(submission: Submission): void {
    const { turn = 0 } = submission;
    if (turn <= this.known || !effectOf(submission).isChange) return;
    this.lastOfOthers();
    if (turn <= this.known) return;
    this.known = turn;
    write(CHANGE_KEY, turn);
  }

  lastOfOthers(): number {
    const last = read(CHANGE_KEY);
    if (last > this.known) this.known = this.others = last;
    return this.others;
  }

  /** That change, and those before it, have their answers. */
  passOver(turn: number): void {
    if (this.others <= turn) this.others = 0;
  }
}

function read(key: string): number {
  try {
    return Number(localStorage.getItem(key)) || 0;
  } catch {
    return 0;
  }
}

function write(key: string, turn: number): void {
  try {
    localStorage.setItem(key, String(turn));
  } catch {
    // Tabs whose storage fails have no order between them.
  }
}
