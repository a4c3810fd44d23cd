import { useEffect } from "preact/hooks";
import type { Conversation } from "../../client";

/** A glance at another tab does not take its person out of the conversation. */
export const DOZE_AFTER_MS = 30_000;

/** Wakes it, and waits until it is current or has been closed. */
export function caughtUp(conversation: Conversation, cancelled: AbortSignal): Promise<void> {
  return new Promise((resolve, reject) => {
    const check = () => {
      conversation.resume();
      const { isCurrent, access } = conversation;
      if (!cancelled.aborted && !isCurrent && (access === "open" || access === "loading")) return;
      unsubscribe();
      cancelled.removeEventListener("abort", check);
      if (cancelled.aborted) reject(new Error("It was cancelled."));
      else resolve();
    };
    const unsubscribe = conversation.changes.subscribe(check);
    cancelled.addEventListener("abort", check);
    check();
  });
}

/** A tab that stays hidden leaves the room and gets no updates, until it is shown again. */
export function useDozing(conversation: Conversation): void {
  useEffect(() => {
    let timer: ReturnType<typeof setInterval> | undefined;
    const shownOrHidden = () => {
      clearInterval(timer);
      // Again and again, since an unsaved edit keeps it awake.
      if (document.hidden) timer = setInterval(() => conversation.pause(), DOZE_AFTER_MS);
      else conversation.resume();
    };
    document.addEventListener("visibilitychange", shownOrHidden);
    shownOrHidden();
    return () => {
      clearInterval(timer);
      document.removeEventListener("visibilitychange", shownOrHidden);
    };
  }, [conversation]);
}
