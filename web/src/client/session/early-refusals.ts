import type { Refused } from "../generated/lattice/client_pb";

/** A conversation that is paused may never bring the saved edits. */
const PATIENCE_MS = 10_000;

export interface EarlyRefusalParts {
  /** Whether an open document has yet to get back deltas that came before the refused one. */
  readonly isEarly: (refused: Refused) => boolean;
  readonly isConnected: () => boolean;
  readonly deliver: (refused: Refused) => void;
}

/**
 * Puts a refusal behind the update that it has overtaken. Until its writer's saved edits have come
 * back, no new writer can count their text, so the document would have to stop taking edits.
 */
export class EarlyRefusals {
  /** By writer. */
  private readonly waiting = new Map<
    bigint,
    { readonly refused: Refused; readonly timer: ReturnType<typeof setTimeout> }
  >();

  constructor(private readonly parts: EarlyRefusalParts) {}

  receive(refused: Refused): void {
    if (this.waiting.has(refused.writer)) return;
    const giveUp = () => {
      this.waiting.delete(refused.writer);
      // Otherwise the next connection is told again.
      if (this.parts.isConnected()) this.parts.deliver(refused);
    };
    this.waiting.set(refused.writer, { refused, timer: setTimeout(giveUp, PATIENCE_MS) });
  }

  deliverDue(): void {
    for (const { refused, timer } of this.waiting.values()) {
      if (this.parts.isEarly(refused)) continue;
      clearTimeout(timer);
      this.waiting.delete(refused.writer);
      this.parts.deliver(refused);
    }
  }
}
