import {
  DOMParser,
  Fragment,
  type Node as EditorNode,
  type ParseOptions,
  Slice,
} from "prosemirror-model";
import { Plugin } from "prosemirror-state";
import { setLink } from "./commands";
import { linesFromHtml } from "./html-lines";
import { isSafeLink } from "./links";
import { lineAttrs, PLAIN_LINE, schema } from "./schema";

class FlatParser extends DOMParser {
  override parseSlice(dom: Node, options: ParseOptions = {}): Slice {
    const lines = linesFromHtml(dom, Boolean(options.preserveWhitespace));
    return Slice.maxOpen(Fragment.from(lines));
  }
}

/** The segments of a long line leave the editor as one line. */
function joinSegments(slice: Slice): Slice {
  const lines: EditorNode[] = [];
  slice.content.forEach((node) => {
    const previous = lineAttrs(node).continues ? lines.pop() : undefined;
    lines.push(previous ? previous.copy(previous.content.append(node.content)) : node);
  });
  return new Slice(Fragment.from(lines), slice.openStart, slice.openEnd);
}

export const clipboard = new Plugin({
  props: {
    clipboardParser: new FlatParser(schema, []),
    transformCopied: joinSegments,

    clipboardTextSerializer: ({ content }) => content.textBetween(0, content.size, "\n"),

    /** Keeps empty lines, and lets a code block or a list go on. */
    clipboardTextParser(text, $context) {
      const attrs = { ...PLAIN_LINE, ...lineAttrs($context.parent), continues: false };
      const lines = text
        .split(/\r\n?|\n/)
        .map((line) =>
          schema.nodes.line.create(attrs, line ? schema.text(line, $context.marks()) : null),
        );
      return new Slice(Fragment.from(lines), 1, 1);
    },

    handlePaste(view, event) {
      const text = event.clipboardData?.getData("text/plain") ?? "";
      if (lineAttrs(view.state.selection.$from.parent).line === "code") {
        return text !== "" && view.pasteText(text);
      }
      const isLink = /^https?:\S+$/.test(text) && isSafeLink(text);
      return isLink && setLink(text)(view.state, view.dispatch);
    },
  },
});
