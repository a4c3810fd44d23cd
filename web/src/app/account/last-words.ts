// Refusals that take effect if their tab goes. They are in localStorage, which is written at once.
import type { Refusal } from "../../client";

interface Entry {
  readonly tab: string;
  readonly refusal: Refusal;
}

export class LastWords {
  private readonly prefix: string;

  constructor(address: string) {
    this.prefix = `lattice.1.lastWords/${address}/`;
  }

  all(): Entry[] {
    return Object.entries<string>(localStorage)
      .filter(([key]) => key.startsWith(this.prefix))
      .map(([, value]) => JSON.parse(value) as Entry);
  }

  add(entry: Entry): void {
    try {
      localStorage.setItem(`${this.prefix}${entry.refusal.writer}`, JSON.stringify(entry));
    } catch {
      // A full disk must not stop what the person is doing.
    }
  }

  remove(writer: number): void {
    localStorage.removeItem(`${this.prefix}${writer}`);
  }
}
