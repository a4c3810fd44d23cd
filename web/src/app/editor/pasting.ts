// Pasting and dropping: what the data means, and what to say about the part that is left out.
import { type Mark, type Node, Slice } from "prosemirror-model";
import { Plugin, TextSelection, type Transaction } from "prosemirror-state";
import type { EditorView } from "prosemirror-view";
import { toast } from "../ui/toasts";
import { readHtml } from "./html-lines";
import { insertLines } from "./insert-lines";
import { wholeOf } from "./last-copy";
import { pasteAddress } from "./link-commands";
import { addressIn, isAddress, isShortened } from "./links";
import { BRINGS_MENTIONS } from "./mention-edits";
import { lineAfter, lineAttrs, PLAIN_LINE, replyOf, schema, fileIn } from "./schema";

const ONLY_TEXT = "Pictures inside a page are left out. Copy a picture by itself, or attach it.";
const FOREIGN_FILE = "Files of another conversation are left out. Download and attach them.";
const ERASED_FILE = "Files that were erased with their message are left out. Attach them again.";

/** What pasting needs of the message's surroundings. */
interface Target {
  /** Whether a message replies to the one being edited. */
  isReply(id: number): boolean;
  /** `origin` is the conversation that the file was copied from. */
  hasFile(digest: string, origin: string | undefined): boolean;
  /** Whether the file has gone with the message that it was copied from. */
  isErased(digest: string, message: number): boolean;
  attach(files: readonly File[]): void;
}

export function pasting(around: Target): Plugin {
  const insert = (view: EditorView, tr: Transaction, data: DataTransfer, asText = false) => {
    const lines = withOwnFiles(linesOf(data, tr, asText), data, around);
    if (lines.length === 0) return;
    tr.deleteSelection();
    insertLines(
      tr,
      withOwnAnchors(lines, tr.doc, (id) => around.isReply(id)),
    );
    view.dispatch(tr.setMeta(BRINGS_MENTIONS, true).scrollIntoView());
  };
  return new Plugin({
    props: {
      // The handlers read the data themselves, so ProseMirror need not.
      transformPastedHTML: () => "",
      clipboardTextParser: () => Slice.empty,

      handleDOMEvents: {
        // Words dragged to another field are copied. Within the message, `handleDrop` moves them.
        beforeinput(_view, event) {
          if (event.inputType === "deleteByDrag") event.preventDefault();
        },
      },

      handlePaste(view, { clipboardData }, _slice, asText) {
        if (!clipboardData) return false;
        if (!asText && isOnlyFiles(clipboardData)) {
          around.attach([...clipboardData.files]);
          return true;
        }
        const { state } = view;
        const text = textOf(clipboardData).trim();
        const isBlank = state.selection.$from.parent.content.size === 0;
        const isOnlyAddress =
          isAddress(text) && !isShortened(text) && !hasMoreThanWords(clipboardData, isBlank);
        if (isOnlyAddress && !asText && !isInCode(state.tr))
          return pasteAddress(text)(state, view.dispatch);
        insert(view, state.tr, asText ? wholeOf(clipboardData) : clipboardData, asText);
        return true;
      },

      handleDrop(view, { dataTransfer, clientX, clientY }, _slice, moved) {
        const target = view.posAtCoords({ left: clientX, top: clientY });
        if (!dataTransfer || !target) return false;
        const { tr } = view.state;
        // Others may have changed the words since they were picked up.
        const data = moved ? selectedData(view) : dataTransfer;
        if (moved) tr.deleteSelection();
        tr.setSelection(TextSelection.near(tr.doc.resolve(tr.mapping.map(target.pos))));
        view.focus();
        if (isOnlyFiles(data)) {
          view.dispatch(tr);
          around.attach([...data.files]);
          return true;
        }
        insert(view, tr, data);
        return true;
      },
    },
  });
}

export function insertPlainText(view: EditorView, text: string): void {
  const { tr } = view.state;
  const lines = linesOfText(text, tr);
  insertLines(tr.deleteSelection(), lines);
  view.dispatch(tr.scrollIntoView());
}

function selectedData(view: EditorView): DataTransfer {
  const data = new DataTransfer();
  if (view.state.selection.empty) return data;
  const { dom, text } = view.serializeForClipboard(view.state.selection.content());
  data.setData("text/html", dom.innerHTML);
  data.setData("text/plain", text);
  return data;
}

/** A spreadsheet also offers a picture of the cells that were copied. */
function isOnlyFiles(data: DataTransfer): boolean {
  return data.files.length > 0 && !readHtml(data.getData("text/html")).hasText;
}

/** Bytes belong to one conversation, so an item from another would show nothing. No lines if that was all. */
function withOwnFiles(lines: Node[], data: DataTransfer, around: Target): Node[] {
  if (!hasAtoms(data)) return lines;
  const { origin, message } = readHtml(data.getData("text/html"));
  const troubleWith = (node: Node) => {
    if (node.type !== schema.nodes.file) return undefined;
    if (!around.hasFile(fileIn(node).digest, origin)) return FOREIGN_FILE;
    return around.isErased(fileIn(node).digest, message) ? ERASED_FILE : undefined;
  };
  const belongs = (node: Node) => !troubleWith(node);
  const trouble = lines.flatMap(({ children }) => children.map(troubleWith)).find(Boolean);
  if (!trouble) return lines;
  toast(trouble);
  const rest = lines.map((line) => line.type.create(line.attrs, line.children.filter(belongs)));
  return rest.some((line) => line.textBetween(0, line.content.size, null, "file").trim())
    ? rest
    : [];
}

/** Whether it was copied from a message with atoms, blanks at its ends, or a style for a line. */
function hasMoreThanWords(data: DataTransfer, mayStyleLine: boolean): boolean {
  if (!isOwn(data)) return false;
  const { lines } = readHtml(data.getData("text/html"));
  const hasMore = (line: Node) =>
    line.textContent !== line.textContent.trim() ||
    (mayStyleLine && !line.hasMarkup(schema.nodes.line, PLAIN_LINE));
  return hasAtoms(data) || lines.length > 1 || lines.some(hasMore);
}

function isOwn(data: DataTransfer): boolean {
  return data.getData("text/html").includes(" data-lattice");
}

/** Whether it was copied from a message with files or inline replies, which its plain text lacks. */
function hasAtoms(data: DataTransfer): boolean {
  return isOwn(data) && / data-(file|reply)=/.test(data.getData("text/html"));
}

function textOf(data: DataTransfer): string {
  return data.getData("text/plain") || data.getData("text/uri-list");
}

function isInCode({ selection: { $from } }: Transaction): boolean {
  return lineAttrs($from.parent).line === "code" || !!schema.marks.code.isInSet($from.marks());
}

/** No lines if there is nothing to insert, and then the selection must stay. */
function linesOf(data: DataTransfer, tr: Transaction, asText: boolean): Node[] {
  const text = textOf(data);
  const inCodeBlock = lineAttrs(tr.selection.$from.parent).line === "code";
  if ((asText || inCodeBlock) && hasAtoms(data))
    return unstyled(readHtml(data.getData("text/html")).lines, tr);
  const html = text && (asText || inCodeBlock) ? "" : data.getData("text/html");
  const { lines, hasPictures, hasText } = readHtml(html, text);
  const leavesOut = hasPictures || (!hasText && (data.files.length > 0 || (html !== "" && !text)));
  if (leavesOut) toast(ONLY_TEXT);
  if (hasText) return lines;
  return (leavesOut ? text.trim() : text) ? linesOfText(text, tr, !asText) : [];
}

/** Keeps empty lines. */
function linesOfText(text: string, tr: Transaction, links = false): Node[] {
  const marks = tr.selection.$from.marks();
  const nodesOf = links && !isInCode(tr) ? withLinks : textNodes;
  return linesGoingOn(
    text.split(/\r\n?|\n/).map((line) => nodesOf(line, marks)),
    tr,
  );
}

function unstyled(lines: readonly Node[], tr: Transaction): Node[] {
  const marks = tr.selection.$from.marks();
  return linesGoingOn(
    lines.map(({ children }) => children.map((node) => node.mark(marks))),
    tr,
  );
}

/** Lets a code block or a list go on. */
function linesGoingOn(contents: readonly Node[][], { selection: { $from } }: Transaction): Node[] {
  const attrs = $from.depth > 0 ? lineAfter(lineAttrs($from.parent)) : null;
  return contents.map((content, i) => schema.nodes.line.create(i > 0 ? attrs : null, content));
}

function textNodes(text: string, marks: readonly Mark[]): Node[] {
  return text ? [schema.text(text, marks)] : [];
}

function withLinks(line: string, marks: readonly Mark[]): Node[] {
  return line.split(/(\bhttps?:\/\/\S+)/i).flatMap((part, i) => {
    const href = i % 2 === 0 || isShortened(part) ? undefined : addressIn(part)?.href;
    if (!href) return textNodes(part, marks);
    const link = schema.marks.link.create({ href }).addToSet(marks);
    return [...textNodes(href, link), ...textNodes(part.slice(href.length), marks)];
  });
}

/** An inline reply's anchor can move within its message, but is neither doubled nor taken away. */
function withOwnAnchors(
  lines: readonly Node[],
  doc: Node,
  isReply: (id: number) => boolean,
): Node[] {
  const isAnchor = (node: Node) => node.type === schema.nodes.anchor;
  const anchored = new Set(
    doc.children.flatMap((line) => line.children.filter(isAnchor)).map(replyOf),
  );
  const belongs = (node: Node) =>
    !isAnchor(node) || (!anchored.has(replyOf(node)) && isReply(Number(replyOf(node))));
  return lines.map((line) => line.type.create(line.attrs, line.children.filter(belongs)));
}
