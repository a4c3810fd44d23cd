import {
  buildsOn,
  differenceOf,
  type Field,
  retyped,
  stored,
  TITLE_PAUSE_MS,
  withTitle,
} from "./title-field";

/** A title that changed this lately may be half typed. */
export const SETTLE_MS = 1000;

/**
 * What a field with the caret takes in of others' titles. One that builds on the field's own is taken at
 * once, except for half a word or keys at the caret, which must come to rest first.
 * Keys that cross cannot both stand, and half of each person's word must not. So from the
 * first crossing until the typing pauses, the field is apart: it gives back what it took, and takes nothing.
 */
export class TitleIntake {
  isApart = false;
  /** The titles that keys have replaced since one was last taken. */
  private stages: string[] = [];
  /** The field's text without what it has taken from someone who may be typing still. */
  private alone: { value: string; takenMs: number } | undefined;
  /** The title that has yet to come to rest. */
  private held: { title: string; sinceMs: number } | undefined;

  /** How long until a title that was not taken should be offered again. */
  get settlingMs(): number | undefined {
    return this.held && this.held.sinceMs + SETTLE_MS - performance.now();
  }

  typed(before: Field, after: Field): void {
    if (this.held) this.isApart = true;
    if (stored(before.value) !== stored(after.value)) this.stages.push(stored(before.value));
    if (this.alone)
      this.alone.value = retyped(before, after, withTitle(before, this.alone.value)).value;
  }

  /** The field as it is to be, now that the conversation has this title. */
  offered(field: Field, title: string, isTyping: boolean): Field {
    const { held } = this;
    this.held = undefined;
    if (this.isApart || stored(field.value) === stored(title)) return field;
    if (!buildsOn(title, stored(field.value), this.stages)) return this.crossed(field);
    const { isKeys, isAtCaret, isHalfWord } = differenceOf(field, title);
    const wouldMix = isAtCaret && (isKeys || held !== undefined);
    const sinceMs = held?.title === title ? held.sinceMs : performance.now();
    const isFresh = performance.now() - sinceMs < SETTLE_MS;
    if (isFresh ? wouldMix || isHalfWord : wouldMix && isTyping) {
      this.held = { title, sinceMs };
      return field;
    }
    this.alone = { value: this.withoutTaken(field).value, takenMs: performance.now() };
    this.stages = [];
    return withTitle(field, title);
  }

  crossed(field: Field): Field {
    const own = this.withoutTaken(field);
    this.isApart = true;
    this.alone = undefined;
    return own;
  }

  paused(): void {
    this.isApart = false;
    this.stages = [];
  }

  left(): void {
    this.held = undefined;
    this.alone = undefined;
  }

  private withoutTaken(field: Field): Field {
    const { alone } = this;
    const isRecent = alone && performance.now() - alone.takenMs < TITLE_PAUSE_MS;
    return isRecent ? withTitle(field, alone.value) : field;
  }
}
