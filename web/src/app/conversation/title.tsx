import { useLayoutEffect, useRef } from "preact/hooks";
import type { Conversation } from "../../client";
import { titleOf } from "../ui/names";
import { useLive } from "./use-changes";

const MAX_TITLE_LENGTH = 200;

const stored = (typed: string) => typed.trim().toWellFormed();

/** As in a message, each keystroke is an edit, and other people's show as they come. */
export function Title({ conversation }: { conversation: Conversation }) {
  useLive(conversation);
  const field = useRef<HTMLInputElement>(null);
  const composing = useRef(false);
  const current = () => conversation.document?.attributes.get("title") ?? "";
  const show = () => {
    const input = field.current;
    if (input && !composing.current && stored(input.value) !== stored(current()))
      replaceValue(input, current());
  };
  useLayoutEffect(show);
  const save = (typed: string) => {
    if (!conversation.canEdit) show();
    else if (stored(typed) !== current())
      conversation.edit((edits) => edits.setAttribute("title", stored(typed)));
  };
  return (
    <h1 aria-label={titleOf(current())}>
      <input
        ref={field}
        aria-label="Title"
        dir="auto"
        placeholder={titleOf(undefined)}
        maxLength={MAX_TITLE_LENGTH}
        readOnly={!conversation.canEdit}
        // A change that has come but is not drawn yet would be overwritten.
        onBeforeInput={show}
        onInput={({ currentTarget }) => save(currentTarget.value)}
        onCompositionStart={() => (composing.current = true)}
        onCompositionEnd={({ currentTarget }) => {
          composing.current = false;
          save(currentTarget.value);
        }}
        onKeyDown={({ key, isComposing, currentTarget }) => {
          if ((key === "Enter" || key === "Escape") && !isComposing) currentTarget.blur();
        }}
      />
    </h1>
  );
}

/** Replaces only the part that differs, so that the caret stays with its characters. */
function replaceValue(input: HTMLInputElement, value: string): void {
  const old = input.value;
  const most = Math.min(old.length, value.length);
  let start = 0;
  while (start < most && old[start] === value[start]) start++;
  let end = 0;
  while (start + end < most && old.at(-1 - end) === value.at(-1 - end)) end++;
  input.setRangeText(value.slice(start, value.length - end), start, old.length - end, "preserve");
}
