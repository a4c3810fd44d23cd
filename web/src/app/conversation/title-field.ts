// The title is stored as one value, so what changed in it is found by comparing.

/** Someone who has typed this lately is taken to be typing still. */
export const TITLE_PAUSE_MS = 3000;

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
    const caret = field.to <= change.from ? field.to : after(field.to);
    return { value, from: caret, to: caret };
  }
  const from = field.from < change.from ? field.from : after(field.from);
  const to = field.to > change.to ? after(field.to) : Math.min(field.to, change.from);
  return { value, from, to: Math.max(from, to) };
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
