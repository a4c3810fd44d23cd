import { ArrowDown } from "lucide-preact";
import { render } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { VirtualList } from "../ui/virtual-list";
import { MessageRow, rowProps } from "./message-row";
import type { Row } from "./outline";
import type { Stage } from "./stage";

const ROW_PX = 44;
const LINE_PX = 23;
const LINE_CHARS = 100;
const FAR_FROM_END_PX = 400;

export function MessageList({ stage }: { stage: Stage }) {
  const scroller = useRef<HTMLDivElement>(null);
  const content = useRef<HTMLDivElement>(null);
  const [farFromEnd, setFarFromEnd] = useState(false);
  const checkDistance = () => setFarFromEnd((stage.list?.belowPx ?? 0) > FAR_FROM_END_PX);

  useLayoutEffect(() => {
    if (!scroller.current || !content.current) return;
    const list = new VirtualList<Row>(scroller.current, content.current, {
      key: ({ message }) => message.id,
      estimateHeightPx: ({ message }) =>
        ROW_PX + LINE_PX * Math.ceil((message.text.length + 1) / LINE_CHARS),
      render: (row, element) => render(<MessageRow {...rowProps(stage, row)} />, element),
      remove: (element) => render(null, element),
      pinnedKey: () => stage.active.peek()?.editor.message.id,
    });
    const growth = new ResizeObserver(checkDistance);
    growth.observe(content.current);
    stage.list = list;
    stage.refresh(true);
    return () => {
      growth.disconnect();
      stage.list = undefined;
      stage.deactivate();
      list.destroy();
    };
  }, [stage]);

  return (
    <div class="messages">
      <div
        ref={scroller}
        class="scroller"
        role="region"
        aria-label="Messages"
        tabIndex={0}
        onScroll={checkDistance}
        onFocus={() => stage.deactivate()}
      >
        <div ref={content} class="rows" />
      </div>
      {farFromEnd && (
        <button class="button to-end" onClick={() => stage.list?.scrollToEnd()}>
          <ArrowDown /> Latest
        </button>
      )}
    </div>
  );
}
