/** From the best to the worst. A file is "uploading", or "unadded" once that has failed. */
const PLACES = ["saved", "saving", "held", "device", "uploading", "unadded", "tab"] as const;

export type TypingPlace = (typeof PLACES)[number];

/** Where some typing is. */
export interface TypingState {
  /** Of the least advanced edit among those that have waited long enough to tell. */
  readonly place: TypingPlace;
  /** Whether later edits are still on their way to that place. */
  readonly moving: boolean;
  /** Whether the account's server lacks any of it. */
  readonly unsent: boolean;
  /** Where the least advanced edit was made. */
  readonly conversation?: string;
  readonly inAnotherTab?: boolean;
}

export const SAVED: TypingState = { place: "saved", moving: false, unsent: false };

/** Of equally bad ones, the first. */
export function worstOf(states: readonly TypingState[]): TypingState {
  const worst = states.reduce(
    (worst, state) => (PLACES.indexOf(state.place) > PLACES.indexOf(worst.place) ? state : worst),
    SAVED,
  );
  const unsent = states.some((state) => state.unsent);
  const moving = states.some((state) => state.place === worst.place && state.moving);
  return { ...worst, unsent, moving: moving || (worst.place === "held" && unsent) };
}
