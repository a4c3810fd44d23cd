// The title is stored as one value, so what changed in it is found by comparing.

/** Someone who has typed this lately is taken to be typing still. */
export const TITLE_PAUSE_MS = 3000;

/** A larger change is not a key, nor the few that fit a frame. */
const KEYS_CHARS = 3;

/** What a text field holds, and what is selected in it. */
export interface Field {
  readonly value: string;
  readonly from: number;
  readonly to: number;
}

/** Blanks at the ends stay in the field of whoever is typing them. */
export const stored = (typed: string) => typed.trim().toWellFormed();

/** The field with someone else's title. A caret stays a caret, and a selection gains no ends. */
export function withTitle(field: Field, title: string): Field {
  const old = field.value;
  if (stored(old) === stored(title)) return field;
  const start = old.length - old.trimStart().length;
  const value = old.slice(0, start) + title.trim() + old.slice(start + old.trim().length);
  const change = changeOf(old, value);
  const after = (offset: number) => Math.max(offset, change.to) + value.length - old.length;
  if (field.from === field.to) {
    const stays = field.to <= Math.min(change.from, old.trimEnd().length);
    const caret = stays ? field.to : after(field.to);
    return { value, from: caret, to: caret };
  }
  const from = field.from < change.from ? field.from : after(field.from);
  const to = field.to > change.to ? after(field.to) : Math.min(field.to, change.from);
  return { value, from, to: Math.max(from, to) };
}

/** Repeats a key that changed `before` to `after`, at the caret of a field with other text around it. */
export function retyped(before: Field, after: Field, other: Field): Field {
  if (before.value === other.value) return after;
  // A key ends at the caret, even where it repeats the next letter. A conversion may go on past it.
  let end = after.to;
  while (!before.value.endsWith(after.value.slice(end))) end++;
  const to = end + before.value.length - after.value.length;
  const from = Math.min(changeOf(before.value, after.value).from, to, end);
  const text = after.value.slice(from, end);
  const moved = (offset: number) => Math.max(0, offset + other.to - before.to);
  const value = other.value.slice(0, moved(from)) + text + other.value.slice(moved(to));
  return { value, from: moved(after.from), to: moved(after.to) };
}

/**
 * Whether a title's writer had seen `own`, and not only one of the `stages` by which it was typed. If so,
 * it is nearest to `own`, or keeps some of that typing and puts other words for the rest.
 */
export function buildsOn(title: string, own: string, stages: readonly string[]): boolean {
  const distance = (old: string) => {
    const { from, to } = changeOf(old, title);
    return 2 * (to - from) + title.length - old.length;
  };
  const { from, to } = changeOf(own, title);
  const rewords =
    own[from - 1] === " " &&
    from > changeOf(stages[0] ?? own, own).from + 1 &&
    to - from + title.length - own.length > KEYS_CHARS &&
    stages.every((stage) => distance(stage) > KEYS_CHARS);
  return rewords || stages.every((stage) => distance(own) <= distance(stage));
}

/** How someone else's title differs from what a field holds. */
export function differenceOf(field: Field, title: string) {
  const old = field.value.trimEnd();
  const value = withTitle(field, title).value.trimEnd();
  const { from, to } = changeOf(old, value);
  const added = value.slice(from, to + value.length - old.length);
  const onlyCloses = from === to && /^\p{Terminal_Punctuation}$/u.test(added);
  return {
    isKeys: added.length <= KEYS_CHARS,
    isAtCaret: !onlyCloses && from <= field.to && Math.min(field.from, old.length) <= to,
    isHalfWord: /^[\p{LC}\p{N}]+$/u.test(added) && /^[\p{LC}\p{N}]/u.test(old.slice(to)),
  };
}

export function onlyAdds(title: string, old: string): boolean {
  const { from, to } = changeOf(old, title);
  return from === to || title.includes(old);
}

/** The part of `old` that differs. */
function changeOf(old: string, value: string): { from: number; to: number } {
  const most = Math.min(old.length, value.length);
  let start = 0;
  while (start < most && old[start] === value[start]) start++;
  let end = 0;
  while (start + end < most && old.at(-1 - end) === value.at(-1 - end)) end++;
  return { from: start, to: old.length - end };
}
