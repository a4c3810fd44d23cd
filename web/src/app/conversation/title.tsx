import type { ComponentChildren } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import type { Conversation, LocalDocument } from "../../client";
import { titleOf } from "../ui/names";
import { toast } from "../ui/toasts";
import { type Field, stored, TITLE_PAUSE_MS, withTitle } from "./title-field";
import { useLive } from "./use-changes";

const MAX_TITLE_LENGTH = 200;
/** A title that changed this lately may be half typed, and so is nothing to type on in. */
const SETTLE_MS = 1000;

/** The title that this page saved last. */
interface Own {
  readonly title: string;
  readonly before: string;
  readonly timeMs: number;
  /** Someone else's, which this or an earlier key has replaced before the field showed it. */
  readonly overwritten: string | undefined;
  /** A refusal makes another, and has its own notice. */
  readonly document: LocalDocument | undefined;
}

/**
 * Each keystroke saves the whole title, and the later of two stands. Typing on in someone else's would
 * mix the two. So the field of whoever is typing stays their own, and they are told if it does not stand,
 * or stands in the place of another: its writer may be a program, or have left.
 */
export function Title({ conversation }: { conversation: Conversation }) {
  useLive(conversation);
  const field = useRef<HTMLInputElement>(null);
  const own = useRef<Own>(undefined);
  /** Set when someone else's title replaces what is being typed, until the person types or leaves. */
  const isContested = useRef(false);
  /** Changing the field would end a composition. */
  const isComposing = useRef(false);
  /** Words dragged to another field are copied, and only those dropped here are moved. */
  const isDroppedHere = useRef(false);
  const latest = useRef({ title: "", timeMs: 0 });
  /** The title that the field's text goes on from. */
  const base = useRef<{ title: string; document: Own["document"] }>(undefined);
  const pause = useRef<ReturnType<typeof setTimeout>>(undefined);
  const [replaced, setReplaced] = useState<string>();
  const [overwritten, setOverwritten] = useState<string>();
  // A program may put line breaks in a title, and the field would drop them.
  const current = () =>
    (conversation.document?.attributes.get("title") ?? "").replace(/[\r\n]+/g, " ");
  const show = () => {
    const [input, title] = [field.current, current()];
    if (!input) return;
    if (own.current?.document !== conversation.document || !conversation.canEdit)
      own.current = undefined;
    const mine = own.current;
    const hasFocus = input === document.activeElement;
    const typingMs = mine && hasFocus ? mine.timeMs + TITLE_PAUSE_MS - Date.now() : 0;
    if (title !== latest.current.title) latest.current = { title, timeMs: performance.now() };
    const waitMs = Math.max(typingMs, latest.current.timeMs + SETTLE_MS - performance.now());
    const isLost = mine !== undefined && !holds(title, mine);
    setReplaced(isLost ? mine.title : undefined);
    isContested.current = hasFocus && isLost && (isContested.current || typingMs > 0);
    clearTimeout(pause.current);
    if (!hasFocus) input.value = title;
    else if (waitMs > 0) pause.current = setTimeout(show, waitMs);
    else if (!isContested.current && !isComposing.current)
      write(input, withTitle(read(input), title));
    if (stored(input.value) === stored(title))
      base.current = { title, document: conversation.document };
    if (!isLost && typingMs <= 0 && title !== mine?.title) own.current = undefined;
    setOverwritten(isLost ? undefined : own.current?.overwritten);
  };
  useLayoutEffect(show);
  /** Someone else's title that a key would replace unseen. A refusal has its own notice. */
  const unseen = () =>
    base.current?.document === conversation.document && base.current?.title !== current()
      ? current()
      : own.current?.overwritten;
  const save = (title: string, theirs?: string) => {
    const before = current();
    if (!conversation.canEdit && field.current) field.current.value = before;
    if (conversation.canEdit && title !== before)
      conversation.edit((edits) => edits.setAttribute("title", title));
    const overwritten = theirs === title ? undefined : theirs;
    own.current = {
      title,
      before,
      timeMs: Date.now(),
      overwritten,
      document: conversation.document,
    };
    show();
  };
  const keepTheirs = () => {
    own.current = undefined;
    show();
  };
  const restore = (title: string) => {
    // Safari leaves the caret in the field when a button is clicked.
    if (field.current) field.current.value = title;
    save(title);
    keepTheirs();
  };
  return (
    <>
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
            if (event.inputType === "deleteByDrag" && !isDroppedHere.current)
              event.preventDefault();
            if (!event.isComposing && overflows(read(input), event.data))
              toast(`A title holds at most ${MAX_TITLE_LENGTH} characters.`);
          }}
          onDragStart={() => (isDroppedHere.current = false)}
          onDrop={() => (isDroppedHere.current = true)}
          onInput={({ currentTarget }) => save(stored(currentTarget.value), unseen())}
          onBlur={show}
          onCompositionStart={() => (isComposing.current = true)}
          onCompositionEnd={() => (isComposing.current = false)}
          onKeyDown={({ key, isComposing, currentTarget }) => {
            if ((key === "Enter" || key === "Escape") && !isComposing) currentTarget.blur();
          }}
        />
      </h1>
      <div role="status">
        {replaced !== undefined && (
          <Choice
            what="Someone else’s title has replaced yours."
            theirs={current()}
            yours={replaced}
          >
            <button class="button" onClick={keepTheirs}>
              Keep theirs
            </button>
            <button class="button" onClick={() => save(replaced)}>
              Use mine
            </button>
          </Choice>
        )}
        {overwritten !== undefined && (
          <Choice
            what="Your title has replaced someone else’s."
            theirs={overwritten}
            yours={current()}
          >
            <button class="button" onClick={() => restore(overwritten)}>
              Use theirs
            </button>
            <button class="button" onClick={() => save(current())}>
              Keep mine
            </button>
          </Choice>
        )}
      </div>
    </>
  );
}

function Choice(props: {
  what: string;
  theirs: string;
  yours: string;
  children: ComponentChildren;
}) {
  return (
    <div class="notice warning title-notice late">
      <p>
        <b>{props.what}</b>
      </p>
      <p>
        Theirs: <bdi>{titleOf(props.theirs)}</bdi>
      </p>
      <p>
        Yours: <bdi>{titleOf(props.yours)}</bdi>
      </p>
      <div class="buttons">{props.children}</div>
    </div>
  );
}

/** Whether a title has all of one's own, and has not brought back what one deleted last. */
function holds(title: string, own: Own): boolean {
  return (
    title.includes(own.title) &&
    !(own.before !== own.title && own.before.includes(own.title) && title.includes(own.before))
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
