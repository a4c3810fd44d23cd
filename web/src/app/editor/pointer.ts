import { Plugin } from "prosemirror-state";
import type { EditorView } from "prosemirror-view";
import { openLink } from "./links";

/** Clicks on checkboxes, links and inline-reply anchors. */
export function pointer(openReply: (id: number) => void, mayTick: () => boolean): Plugin {
  return new Plugin({
    props: {
      handleDOMEvents: {
        mousedown(view, event) {
          const { target } = event;
          if (event.button !== 0 || !(target instanceof HTMLElement)) return false;
          const href = target.closest("a")?.href;
          // Whoever is typing in the message means to put the caret in the link.
          const follows = view.editable && (!view.hasFocus() || event.ctrlKey || event.metaKey);
          if (target.dataset.reply) openReply(Number(target.dataset.reply));
          else if (href && follows) openLink(href);
          else if (!mayTick() || !tick(view, target, event.clientX)) return false;
          event.preventDefault();
          return true;
        },
      },
    },
  });
}

/** The box is drawn in the margin of its list item. */
function tick(view: EditorView, target: HTMLElement, x: number): boolean {
  const item = target.closest("[data-line=check]")?.firstElementChild;
  if (!item) return false;
  const { left, right } = item.getBoundingClientRect();
  if (x >= left && x <= right) return false;
  const $start = view.state.doc.resolve(view.posAtDOM(item, 0));
  view.dispatch(
    view.state.tr.setNodeAttribute($start.before(), "checked", !$start.parent.attrs.checked),
  );
  return true;
}
