// A `div` that a style shows within a line, as a chip or a name often is.
import { standApart, styleOf } from "./html-styles";

/** Those that go on with the words beside them, in the plain text too. Others may be columns. */
export function chipsIn(root: ParentNode, text: string): Set<Element> {
  const plain = withPlainBlanks(text);
  return new Set([...root.querySelectorAll("div")].filter((div) => isChip(div, plain)));
}

function isChip(div: HTMLElement, plain: string): boolean {
  if (!div.getAttribute("style")?.includes("inline")) return false;
  const [left, right] = [div.previousSibling, div.nextSibling];
  const [before = "", own = "", after = ""] = [left, div, right].map((it) =>
    withPlainBlanks(it?.textContent ?? ""),
  );
  const isAmidWords = (before + after).trim() !== "" && ![left, right].some(isDiv);
  if (!isAmidWords || !own.trim() || !styleOfNode(div).display.startsWith("inline")) return false;
  // The plain text also joins boxes that only a margin or a width parts.
  const losesRoom =
    (/[^ (]$/.test(before) && standApart(styleOfNode(left), styleOfNode(div))) ||
    (!/^([,.:;!?)]?( |$))/.test(after) && standApart(styleOfNode(div), styleOfNode(right)));
  const line = withPlainBlanks(before + own + after).trim();
  return !losesRoom && !line.includes("\n") && plain.includes(line);
}

function isDiv(node: Node | null): boolean {
  return node instanceof HTMLDivElement;
}

function styleOfNode(node: Node | null): CSSStyleDeclaration {
  return styleOf(node instanceof HTMLElement ? node : document.createElement("span"), new Map());
}

function withPlainBlanks(text: string): string {
  return text.replace(/[ \u00a0]+/g, " ");
}
