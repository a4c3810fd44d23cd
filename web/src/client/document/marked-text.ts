import type { Attributes } from "./attributes";
import { ANCHOR_MARKER, type Item, LINE_MARKER } from "./item";
import { fileOf } from "./files";

const STRIKE = "~~";
const MOST_INDENT = 8;

/** Plain text that keeps the formats which change its meaning: addresses, strikes and list marks. */
export function markedText(items: readonly Item[]): string {
  let text = "";
  let isStruck = false;
  let link = { address: "", label: "" };
  let number = 0;
  // Each once: an address on every line of a paste would be far larger than the paste.
  const given = new Set([""]);
  const moveTo = (struck: boolean, address: string) => {
    if (isStruck && !struck) text += STRIKE;
    if (address !== link.address) {
      if (!given.has(link.address) && link.address !== link.label) text += ` (${link.address})`;
      given.add(link.address);
      link = { address, label: "" };
    }
    if (struck && !isStruck) text += STRIKE;
    isStruck = struck;
  };
  for (const { char, attributes } of items) {
    if (char === LINE_MARKER) {
      moveTo(false, "");
      const start = attributes.get("start") ?? "";
      if (attributes.get("line") !== "number") number = 0;
      else number = /^\d{1,9}$/.test(start) ? Number(start) : number + 1;
      text += LINE_MARKER + listMark(attributes, number);
    } else if (char !== ANCHOR_MARKER) {
      moveTo(attributes.get("strike") === "1", attributes.get("link") ?? "");
      text += char;
      if (link.address) link.label += char;
    } else {
      const file = fileOf(attributes);
      if (file && !given.has(file.digest)) text += `[${file.name}, file ${file.digest}]`;
      given.add(file?.digest ?? "");
    }
  }
  moveTo(false, "");
  return text;
}

function listMark(attributes: Attributes, number: number): string {
  const depth = attributes.get("indent") ?? "";
  const indent = "  ".repeat(/^\d{1,9}$/.test(depth) ? Math.min(Number(depth), MOST_INDENT) : 0);
  switch (attributes.get("line")) {
    case "bullet":
      return `${indent}- `;
    case "number":
      return `${indent}${number}. `;
    case "check":
      return indent + (attributes.get("checked") === "1" ? "[x] " : "[ ] ");
    default:
      return "";
  }
}
