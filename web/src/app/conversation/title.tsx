import { useLayoutEffect, useRef } from "preact/hooks";
import type { Conversation } from "../../client";
import { titleOf } from "../ui/names";
import { toast } from "../ui/toasts";
import { type Field, stored, withTitle, withTyping } from "./title-field";
import { useLive } from "./use-changes";

const MAX_TITLE_LENGTH = 200;

/** As in a message, each keystroke is an edit, and other people's show as they come. */
export function Title({ conversation }: { conversation: Conversation }) {
  useLive(conversation);
  const field = useRef<HTMLInputElement>(null);
  /** Changing the field would end a composition, so others' changes are merged beside it. */
  const composition = useRef<{ shown: Field; merged: Field } | undefined>(undefined);
  /** Words dragged to another field are copied, and only those dropped here are moved. */
  const isDroppedHere = useRef(false);
  // A program may put line breaks in a title, and the field would drop them.
  const current = () =>
    (conversation.document?.attributes.get("title") ?? "").replace(/[\r\n]+/g, " ");
  const show = () => {
    const input = field.current;
    if (composition.current)
      composition.current.merged = withTitle(composition.current.merged, current());
    else if (input && input !== document.activeElement) input.value = current();
    else if (input) write(input, withTitle(read(input), current()));
  };
  useLayoutEffect(show);
  const save = (input: HTMLInputElement) => {
    let typed = read(input);
    if (composition.current) {
      const { shown, merged } = composition.current;
      composition.current = { shown: typed, merged: withTyping(merged, shown, typed) };
      typed = composition.current.merged;
    }
    if (!conversation.canEdit) show();
    else if (stored(typed.value) !== current())
      conversation.edit((edits) => edits.setAttribute("title", stored(typed.value)));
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
        onBeforeInput={(event) => {
          const input = event.currentTarget;
          // The page has one undo stack, so Ctrl+Z in another field can reach this one.
          if (event.inputType.startsWith("history") && input !== document.activeElement)
            event.preventDefault();
          if (event.inputType === "deleteByDrag" && !isDroppedHere.current) event.preventDefault();
          // A change that has come but is not drawn yet would be overwritten.
          show();
          if (!event.isComposing && overflows(read(input), event.data))
            toast(`A title holds at most ${MAX_TITLE_LENGTH} characters.`);
        }}
        onDragStart={() => (isDroppedHere.current = false)}
        onDrop={() => (isDroppedHere.current = true)}
        onInput={({ currentTarget }) => save(currentTarget)}
        onCompositionStart={({ currentTarget }) => {
          composition.current = { shown: read(currentTarget), merged: read(currentTarget) };
        }}
        onCompositionEnd={({ currentTarget }) => {
          show();
          save(currentTarget);
          if (composition.current) write(currentTarget, composition.current.merged);
          composition.current = undefined;
        }}
        onKeyDown={({ key, isComposing, currentTarget }) => {
          if ((key === "Enter" || key === "Escape") && !isComposing) currentTarget.blur();
        }}
      />
    </h1>
  );
}

function overflows({ value, from, to }: Field, typed: string | null): boolean {
  return !!typed && value.length - (to - from) + typed.length > MAX_TITLE_LENGTH;
}

function read({ value, selectionStart, selectionEnd }: HTMLInputElement): Field {
  return { value, from: selectionStart ?? 0, to: selectionEnd ?? 0 };
}

function write(input: HTMLInputElement, { value, from, to }: Field): void {
  if (value === input.value) return;
  const direction = input.selectionDirection ?? undefined;
  input.value = value;
  input.setSelectionRange(from, to, direction);
}
