// What goes on the clipboard: real lists for other programs, and each line's attributes for this one.
import { DOMSerializer, Fragment, type Node, Slice } from "prosemirror-model";
import { Plugin, type Selection } from "prosemirror-state";
import type { Message } from "../../client";
import { withWholeMentions } from "./mention-edits";
import { Numbering } from "./numbering";
import { fileIn, isList, lineAttrs, PLAIN_LINE, schema } from "./schema";

/** The number that each copied line had on the screen. */
const numbers = new WeakMap<Node, number>();

const standard = DOMSerializer.fromSchema(schema);

class ListSerializer extends DOMSerializer {
  constructor(
    private readonly conversation: string,
    private readonly message: Message,
  ) {
    super(standard.nodes, standard.marks);
  }

  override serializeFragment(lines: Fragment, options: { document?: Document } = {}) {
    const page = options.document ?? document;
    const all = page.createDocumentFragment();
    /** The lists that the last line was in, outermost first. */
    const lists: HTMLElement[] = [];
    lines.forEach((node) => {
      const { line, indent, checked } = lineAttrs(node);
      const element = standard.serializeNode(node, options) as HTMLElement;
      element.dataset.lattice = "";
      for (const anchor of element.querySelectorAll(".anchor")) anchor.replaceChildren();
      for (const file of element.querySelectorAll<HTMLElement>(".file")) {
        file.dataset.conversation = this.conversation;
        // Then an erasure that a paste finds there came after this.
        if (this.message.erasures === 0) file.dataset.message = String(this.message.id);
      }
      const item = isList(line) ? element.querySelector("li") : null;
      const depth = Math.min(indent, lists.length);
      if (!item) {
        lists.length = 0;
        all.append(element);
        return;
      }
      Object.assign(item.dataset, element.dataset);
      if (line === "number") item.value = numbers.get(node) ?? 1;
      if (line === "check") item.prepend(tickBox(page, checked));
      const list =
        lists[depth]?.localName === element.localName
          ? lists[depth]
          : page.createElement(element.localName);
      if (list !== lists[depth]) (lists[depth - 1]?.lastElementChild ?? all).append(list);
      if (list !== lists[depth] && line === "number") list.setAttribute("start", `${item.value}`);
      lists.splice(depth, Infinity, list);
      list.append(item);
    });
    return all;
  }
}

function tickBox(page: Document, checked: boolean): HTMLElement {
  const box = page.createElement("span");
  box.className = "tick-box";
  box.textContent = checked ? "☑ " : "☐ ";
  return box;
}

/**
 * The segments of a long line leave as one line. Words from within a line leave without its style,
 * and so does the start of a line that the selection only touches.
 */
function copiedLines(slice: Slice, { $from, $to }: Selection): Slice {
  const numbering = new Numbering();
  const first = $from.index(0);
  const shown = $from.doc.children.map((line) => numbering.count(lineAttrs(line))).slice(first);
  const lines: Node[] = [];
  const children = withWholeMentions(slice.content, $from, $to).content;
  children.forEach((node, i) => {
    const { continues } = lineAttrs(node);
    const previous = continues ? lines.pop() : undefined;
    const lacksStart = i === 0 && $from.depth > 0 && ($from.parentOffset > 0 || continues);
    const lacksEnd = i === children.length - 1 && $to.depth > 0 && $to.pos < $to.end();
    const isPart = lacksStart || (lacksEnd && (i === 0 || node.content.size === 0));
    const line =
      previous?.copy(previous.content.append(node.content)) ??
      (isPart ? node.type.create(PLAIN_LINE, node.content) : node);
    numbers.set(line, shown[i] ?? 0);
    lines.push(line);
  });
  return new Slice(Fragment.from(lines), slice.openStart, slice.openEnd);
}

/** One line alone is its words, which may be bound for a search box or a terminal. */
function plainText({ content }: Slice): string {
  const lines = content.content;
  return lines
    .map((line) => (lines.length > 1 ? prefixOf(line) : "") + line.children.map(wordsOf).join(""))
    .join("\n");
}

function wordsOf(node: Node): string {
  return node.type === schema.nodes.file ? `[${fileIn(node).name}]` : node.textContent;
}

function prefixOf(node: Node): string {
  const { line, indent, checked } = lineAttrs(node);
  const margin = line === "code" ? "" : "    ".repeat(indent);
  if (line === "number") return `${margin}${numbers.get(node) ?? 1}. `;
  if (line === "check") return `${margin}- [${checked ? "x" : " "}] `;
  return line === "bullet" ? `${margin}- ` : margin;
}

export const copying = (conversation: string, message: Message) =>
  new Plugin({
    props: {
      transformCopied: (slice, view) => copiedLines(slice, view.state.selection),
      clipboardSerializer: new ListSerializer(conversation, message),
      clipboardTextSerializer: plainText,
    },
  });
