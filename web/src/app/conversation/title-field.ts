// The title is stored as one value, so what changed in it is found by comparing.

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

/** Repeats in `merged`, which has others' changes too, the typing that made `after` of `before`. */
export function withTyping(merged: Field, before: Field, after: Field): Field {
  const change = changeOf(before.value, after.value);
  const text = after.value.slice(change.from, change.to + after.value.length - before.value.length);
  const replaced = before.value.slice(change.from, change.to);
  const shifted = change.from + merged.to - before.to;
  const isThere = shifted >= 0 && merged.value.startsWith(replaced, shifted);
  const [from, to] = isThere ? [shifted, shifted + replaced.length] : [merged.to, merged.to];
  const shift = from - change.from;
  return {
    value: merged.value.slice(0, from) + text + merged.value.slice(to),
    from: Math.max(0, after.from + shift),
    to: Math.max(0, after.to + shift),
  };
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
