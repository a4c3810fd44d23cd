// Unsaved text is plain, and names each file as `markedText` does.
import type { FileInfo } from "../../client";

const NAMED = /(?:\[((?:[^[\]\n]|\[[^[\]\n]{0,255}\]){1,510}))?, file ([0-9a-f]{64})\]/g;

/** Its words and its files, by turns. */
export function partsOf(text: string): (string | FileInfo)[] {
  const parts: (string | FileInfo)[] = [];
  let end = 0;
  // The search is slow among many brackets.
  const found = text.includes(", file ") ? text.matchAll(NAMED) : [];
  for (const { 0: whole, 1: name = "file", 2: digest = "", index } of found) {
    parts.push(text.slice(end, index), { digest, name, type: "", size: 0, width: 0, height: 0 });
    end = index + whole.length;
  }
  return [...parts, text.slice(end)].filter((part) => part !== "");
}
