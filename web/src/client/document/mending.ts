// The edit that puts right a style which crossings.ts has noted.
import type { PartedStyle } from "./crossings";
import type { Edits } from "./edits";
import { laterLineOf, NOT_FIRST } from "./first-line";
import type { Item } from "./item";
import type { Message } from "./message";

/** Gives a style to the line that now holds its text. Returns that line's marker. */
export function followText(
  edits: Edits,
  message: Message,
  { marker, text, before, patch }: PartedStyle,
): Item | undefined {
  const { items } = message;
  const heir = laterLineOf(message, text);
  if (!heir || items.positionAfter(heir) <= items.positionAfter(marker)) return undefined;
  const valueOf = ({ attributes }: Pick<Item, "attributes">, key: string) =>
    attributes.get(key) ?? "";
  const old = { attributes: before };
  const style = [...patch].filter(([key]) => !NOT_FIRST.has(key));
  // What has been chosen for either line since then stands.
  if (style.every(([key]) => valueOf(heir, key) === valueOf(old, key)))
    edits.format(message, [heir], new Map(style));
  const unchanged = style.filter(([key, value]) => valueOf(marker, key) === value);
  if (!marker.deleted)
    edits.format(message, [marker], new Map(unchanged.map(([key]) => [key, valueOf(old, key)])));
  return heir;
}
