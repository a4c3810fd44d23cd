import { type Signal, signal } from "@preact/signals";
import { useLayoutEffect } from "preact/hooks";
import type { Conversation } from "../../client";

/** After showing changes for 10 ms, leave 30 ms to typing and scrolling. */
const REST_PER_WORK = 3;
const MAX_REST_MS = 250;

const revisions = new WeakMap<Conversation, Signal<number>>();

function revisionOf(conversation: Conversation): Signal<number> {
  const revision = revisions.get(conversation) ?? signal(0);
  revisions.set(conversation, revision);
  return revision;
}

/** A conversation changes in place, so each component that reads it calls this to render again. */
export function useLive(conversation: Conversation): number {
  return revisionOf(conversation).value;
}

/**
 * Drives `useLive`, and calls `show`, after the conversation changes: on the next frame when things
 * are quiet, and less often the more the last frame cost. Local typing never waits for this.
 */
export function useChanges(conversation: Conversation, show: () => void): void {
  useLayoutEffect(() => {
    let state: "idle" | "busy" | "again" = "idle";
    let frame = 0;
    let timer: ReturnType<typeof setTimeout> | undefined;
    const rested = () => {
      const again = state === "again";
      state = "idle";
      if (again) changed();
    };
    const draw = () => {
      const startMs = performance.now();
      state = "busy";
      // This timer runs after the frame's layout and paint, which are most of the cost.
      timer = setTimeout(() => {
        timer = setTimeout(
          rested,
          Math.min(MAX_REST_MS, REST_PER_WORK * (performance.now() - startMs)),
        );
      });
      revisionOf(conversation).value++;
      show();
    };
    let { document } = conversation;
    const changed = () => {
      // Editors of the old document take no keys, so these cannot wait for a frame.
      if (document !== conversation.document) revisionOf(conversation).value++;
      ({ document } = conversation);
      if (state === "idle") frame = requestAnimationFrame(draw);
      state = "again";
    };
    const unsubscribe = conversation.changes.subscribe(changed);
    changed();
    return () => {
      unsubscribe();
      cancelAnimationFrame(frame);
      clearTimeout(timer);
    };
  }, [conversation, show]);
}
