import type { RefObject } from "preact";
import { useLayoutEffect, useRef } from "preact/hooks";
import { route } from "./route";

/** When the focus goes with a conversation that closes, or with a row, it moves to that row or the next. */
export function useRowFocus(list: RefObject<HTMLElement | null>, ids: readonly string[]): void {
  const open = route.value.conversation;
  const last = useRef({ open, ids, openIndex: -1 });
  // Read before the rows change.
  const focused = [...(list.current?.children ?? [])].findIndex((it) =>
    it.matches(":focus-within"),
  );
  useLayoutEffect(() => {
    const before = last.current;
    // An archived conversation's row may go before the conversation closes.
    const lastIndex = open === before.open ? before.openIndex : -1;
    const openIndex = open && ids.includes(open) ? ids.indexOf(open) : lastIndex;
    last.current = { open, ids, openIndex };
    const id = before.ids[focused] ?? (open ? undefined : before.open);
    if (!id || document.activeElement !== document.body) return;
    const formerIndex = id === before.open ? before.openIndex : focused;
    const index = ids.includes(id) ? ids.indexOf(id) : Math.min(formerIndex, ids.length - 1);
    const row = list.current?.querySelectorAll("a")[index];
    (row ?? document.querySelector<HTMLElement>(".inbox-tabs [aria-pressed=true]"))?.focus();
  });
}
