// People type without looking. When their message or the title can take no more, their keys are kept as unsaved text.
import { useLayoutEffect, useMemo } from "preact/hooks";
import type { Conversation } from "../../client";
import { randomId } from "../../client/document/ops";
import type { Session } from "../account/session";
import { ERASED } from "./erasure";

const EDITABLE = ".text[contenteditable=true]";
const TITLE = "h1 input";
const FIELDS = "input, textarea, select, dialog";

export function useStrayKeys(session: Session, conversation: Conversation): StrayKeys {
  const keys = useMemo(() => new StrayKeys(session, conversation), [conversation]);
  useLayoutEffect(() => {
    const leaving = new AbortController();
    const options = { capture: true, signal: leaving.signal };
    addEventListener("keydown", (event) => keys.pressed(event), options);
    addEventListener("pointerdown", () => keys.movedOn(), options);
    addEventListener("pointerup", () => keys.noteCaret(), options);
    return () => leaving.abort();
  }, [keys]);
  return keys;
}

export class StrayKeys {
  /** The last message that the person could type in, or the title. */
  private place: number | "title" = 0;
  /** Whether they last left the caret there. The page may have moved the focus since. */
  private isTyping = false;
  private kept: { readonly writer: number; text: string } | undefined;

  constructor(
    private readonly session: Pick<Session, "store">,
    private readonly conversation: Conversation,
  ) {}

  /** The person has entered something that they may change. */
  typesIn(place: number | "title"): void {
    this.place = place;
    this.isTyping = true;
    this.kept = undefined;
  }

  noteCaret(): void {
    if (document.activeElement?.matches(`${TITLE}:read-write`)) this.typesIn("title");
    this.isTyping ||= document.activeElement?.matches(EDITABLE) === true;
  }

  movedOn(): void {
    this.isTyping = false;
    this.kept = undefined;
  }

  pressed(event: KeyboardEvent): void {
    const { key, altKey, target } = event;
    const isIn = (selector: string) => target instanceof Element && !!target.closest(selector);
    const leaves = key === "Escape" || key === "Tab" || (key === "Enter" && isIn(TITLE));
    if (leaves || (altKey && key.startsWith("Arrow"))) {
      this.movedOn();
    } else if (isIn(EDITABLE)) {
      this.isTyping = true;
    } else if (isIn(TITLE) && this.conversation.may("title")) {
      this.typesIn("title");
    } else if (this.isTyping && (isIn(TITLE) || !isIn(FIELDS))) {
      const text = textOf(event);
      if (text === undefined || !this.keep(text)) return;
      event.preventDefault();
      event.stopPropagation();
    }
  }

  /** An empty text takes a letter back. Returns false if the message would take the text itself. */
  keep(text: string): boolean {
    const { reason, conversation } = this;
    if (!reason) return false;
    const kept = (this.kept ??= { writer: randomId(), text: "" });
    // The store ignores an empty text, and would go on showing the last letter. A blank is not shown.
    kept.text = text ? kept.text + text : kept.text.replace(/.$/su, "") || " ";
    this.session.store.refused({ conversation: conversation.id, reason, undone: [], ...kept });
    return true;
  }

  private get reason(): string | undefined {
    const { conversation } = this;
    const { access, document, role } = conversation;
    if (access === "erased") return ERASED;
    if (conversation.isRemoved) return "You are no longer in this conversation.";
    if (access === "loading") return "The conversation was being loaded again.";
    if (access !== "open") return "Your server had closed the conversation.";
    if (role === "reader") return "You may only read this conversation.";
    if (this.place === "title")
      return conversation.may("title") ? undefined : "You may no longer change the title.";
    const message = document?.message(this.place);
    if (!message || conversation.mayChange(message)) return undefined;
    return conversation.mayTick(message)
      ? "You may change only your own messages."
      : "That message is locked.";
  }
}

function textOf(event: KeyboardEvent): string | undefined {
  const { key, ctrlKey, metaKey } = event;
  if (key === "Backspace") return "";
  if (metaKey || (ctrlKey && !event.getModifierState("AltGraph"))) return undefined;
  if (key === "Enter") return "\n";
  return /^.$/u.test(key) ? key : undefined;
}
