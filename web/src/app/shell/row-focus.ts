import type { RefObject } from "preact";
import { useLayoutEffect, useRef } from "preact/hooks";
import { route } from "./route";

/** When the focus goes with a conversation that closes, or with a row, it moves to that row or the next. */
export function useRowFocus(list: RefObject<HTMLElement | null>, ids: readonly string[]): void {
  const open = route.value.conversation;
  const last = useRef({ open, ids });
  // Read before the rows change.
  const focused = [...(list.current?.children ?? [])].findIndex((it) =>
    it.matches(":focus-within"),
  );
  useLayoutEffect(() => {
    const before = last.current;
    last.current = { open, ids };
    const id = before.ids[focused] ?? (open ? undefined : before.open);
    if (!id || document.activeElement !== document.body) return;
    const index = ids.includes(id)
      ? ids.indexOf(id)
      : Math.min(before.ids.indexOf(id), ids.length - 1);
    const row = list.current?.querySelectorAll("a")[index];
    (row ?? document.querySelector<HTMLElement>(".inbox-tabs [aria-pressed=true]"))?.focus();
  });
}
