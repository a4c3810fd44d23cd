import type { ComponentChildren } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import type { Conversation, LocalDocument } from "../../client";
import { titleOf } from "../ui/names";
import { toast } from "../ui/toasts";
import { type Field, onlyAdds, retyped, stored, TITLE_PAUSE_MS } from "./title-field";
import { TitleIntake } from "./title-intake";
import { useLive } from "./use-changes";

const MAX_TITLE_LENGTH = 200;
/** The inputs that act wherever the caret is by then. */
const AT_CARET = /^(insert(Text|CompositionText|FromPaste)|delete(Content|Word))/;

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
 * Each keystroke saves the whole title, and the later of two stands. Whoever is typing is told if theirs does not stand,
 * or stands in the place of another: its writer may be a program, or have left.
 */
export function Title({ conversation }: { conversation: Conversation }) {
  useLive(conversation);
  const field = useRef<HTMLInputElement>(null);
  const own = useRef<Own>(undefined);
  /** Set when someone else's title replaces what is being typed, until the person types or leaves. */
  const isContested = useRef(false);
  const [intake] = useState(() => new TitleIntake());
  /** Changing the field would end a composition, so this stands in for it meanwhile. */
  const composed = useRef<Field>(undefined);
  const beforeKey = useRef<Field>(undefined);
  const overruled = useRef(conversation.document?.overruled.get("title"));
  /** Words dragged to another field are copied, and only those dropped here are moved. */
  const isDroppedHere = useRef(false);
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
    if (own.current?.document !== conversation.document || !conversation.may("title"))
      own.current = undefined;
    const mine = own.current;
    const hasFocus = input === document.activeElement;
    const typingMs = mine && hasFocus ? mine.timeMs + TITLE_PAUSE_MS - performance.now() : 0;
    const isLost = mine !== undefined && !holds(title, mine);
    setReplaced(isLost ? mine.title : undefined);
    if (typingMs <= 0) intake.paused();
    let text = composed.current ?? read(input);
    const theirs = conversation.document?.overruled.get("title");
    if (mine && theirs && theirs !== overruled.current && theirs.value !== mine.title) {
      own.current = { ...mine, overwritten: theirs.value };
      if (typingMs > 0) text = intake.crossed(text);
    }
    overruled.current = theirs;
    isContested.current &&= hasFocus && isLost;
    if (hasFocus && !isContested.current) text = intake.offered(text, title, typingMs > 0);
    isContested.current ||= isLost && intake.isApart;
    if (!hasFocus) {
      intake.left();
      input.value = title;
    } else if (composed.current) composed.current = text;
    else write(input, text);
    clearTimeout(pause.current);
    const waitMs = typingMs > 0 ? typingMs : intake.settlingMs;
    if (waitMs !== undefined) pause.current = setTimeout(show, waitMs);
    if (!hasFocus || stored(text.value) === stored(title))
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
    if (!conversation.may("title") && field.current) field.current.value = before;
    if (conversation.may("title") && title !== before)
      conversation.edit((edits) => edits.setAttribute("title", title));
    base.current = { title, document: conversation.document };
    const overwritten = theirs === title ? undefined : theirs;
    own.current = {
      title,
      before,
      timeMs: performance.now(),
      overwritten,
      document: conversation.document,
    };
    show();
  };
  const typed = (input: HTMLInputElement) => {
    const after = read(input);
    const before = beforeKey.current ?? after;
    const text = composed.current ? retyped(before, after, composed.current) : after;
    intake.typed(composed.current ?? before, text);
    composed.current &&= text;
    beforeKey.current = after;
    save(stored(text.value), unseen());
  };
  const keepTheirs = () => {
    own.current = undefined;
    show();
  };
  const use = (title: string) => {
    // Safari leaves the caret in the field when a button is clicked.
    if (field.current) field.current.value = title;
    save(title);
  };
  const restore = (title: string) => {
    use(title);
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
          readOnly={!conversation.may("title")}
          onBeforeInput={(event) => {
            const input = event.currentTarget;
            // A title may have come since the last frame.
            if (AT_CARET.test(event.inputType)) show();
            // A composition moves the selection by itself, and its stand-in does not follow.
            if (!composed.current) beforeKey.current = read(input);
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
          onInput={({ currentTarget }) => typed(currentTarget)}
          onBlur={show}
          onCompositionStart={({ currentTarget }) =>
            (composed.current = beforeKey.current = read(currentTarget))
          }
          onCompositionEnd={({ currentTarget }) => {
            if (composed.current) write(currentTarget, composed.current);
            composed.current = undefined;
          }}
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
            <button class="button" onClick={() => use(replaced)}>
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
    onlyAdds(title, own.title) &&
    !(own.before !== own.title && onlyAdds(own.before, own.title) && onlyAdds(title, own.before))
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
