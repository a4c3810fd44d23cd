import { ArrowDown } from "lucide-preact";
import { render } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { focusLosses } from "../ui/dialog";
import { VirtualList } from "../ui/virtual-list";
import { MessageRow, rowProps } from "./message-row";
import type { Row } from "./outline";
import { SignpostButtons } from "./signpost-buttons";
import type { Stage } from "./stage";
import { dropHandlers } from "./attaching";

const ROW_PX = 44;
const LINE_PX = 23;
const LINE_CHARS = 100;
const FAR_FROM_END_PX = 400;

export function MessageList({ stage }: { stage: Stage }) {
  const scroller = useRef<HTMLDivElement>(null);
  const content = useRef<HTMLDivElement>(null);
  const [farFromEnd, setFarFromEnd] = useState(false);

  useLayoutEffect(() => {
    if (!scroller.current || !content.current) return;
    const list: VirtualList<Row> = new VirtualList<Row>(scroller.current, content.current, {
      key: ({ message }) => message.id,
      estimateHeightPx: ({ message }) =>
        ROW_PX + LINE_PX * Math.ceil((message.text.length + 1) / LINE_CHARS),
      render: (row, element) => render(<MessageRow {...rowProps(stage, row)} />, element),
      remove: (element) => render(null, element),
      pinnedKey: () => stage.active.peek()?.editor.message.id,
      moved: () => {
        setFarFromEnd(list.belowPx > FAR_FROM_END_PX);
        stage.signposts.update();
      },
    });
    stage.list = list;
    stage.refresh(true);
    const leaving = new AbortController();
    const { signal } = leaving;
    addEventListener("keydown", (event) => stage.undoing.handleKey(event), { signal });
    signal.addEventListener(
      "abort",
      focusLosses.subscribe(() => stage.resumeAfterDialog()),
    );
    const sweepAndStore = () => {
      stage.actions.sweep();
      // The session's listener has already run: on the window, Chromium ignores `capture`.
      stage.session.store.writeNow();
    };
    addEventListener("pagehide", sweepAndStore, { signal });
    return () => {
      leaving.abort();
      stage.list = undefined;
      stage.deactivate();
      stage.actions.sweep();
      list.destroy();
    };
  }, [stage]);

  return (
    <div class="messages" {...dropHandlers(stage)}>
      <SignpostButtons stage={stage} side="above" />
      <div
        ref={scroller}
        class="scroller"
        role="region"
        aria-label="Messages"
        tabIndex={0}
        onKeyDown={(event) => event.target === event.currentTarget && enterByKey(stage, event)}
        onFocus={() => stage.deactivate()}
      >
        <div ref={content} class="rows" />
      </div>
      <SignpostButtons stage={stage} side="below" />
      {farFromEnd && (
        <button class="button to-end" onClick={() => stage.list?.scrollToEnd()}>
          <ArrowDown /> Latest
        </button>
      )}
    </div>
  );
}

/** The keys that lead from the list into a message. */
function enterByKey(stage: Stage, event: KeyboardEvent): void {
  const { key, altKey } = event;
  if (key === "Enter" && stage.canEdit()) stage.actions.write(0);
  else if (altKey && (key === "ArrowUp" || key === "ArrowDown"))
    stage.actions.resume(key === "ArrowDown" ? 1 : -1);
  else return;
  event.preventDefault();
}
