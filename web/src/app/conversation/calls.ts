// Mentions of the reader that have yet to be on the screen. A message can be many screens long.
import { type Attributes, EVERYONE, type Item, type Message } from "../../client";
import type { Scene } from "./scene";

export type Side = "above" | "below";

export function isCall(attributes: Attributes, reader: string): boolean {
  const whom = attributes.get("mention");
  return whom === reader || whom === EVERYONE;
}

/** Those from before this visit. Without `places` that fit, any in the message may be new. */
export function noteCalls(message: Message, reader: string, places?: readonly number[]): void {
  const calls = ({ attributes }: { attributes: Attributes }) => isCall(attributes, reader);
  if (!message.runs.some(calls)) return;
  const { items } = message;
  const placed = places?.flatMap((place) => items.beforeSaved(place + 1) ?? []).filter(calls);
  const found = placed && placed.length === places?.length ? placed : items.slice().filter(calls);
  for (const item of found) items.newMentions.add(item);
}

export function unseenCalls({ items }: Message, reader: string): Item[] {
  return [...items.newMentions].filter(
    (item) => !item.deleted && item.author !== reader && isCall(item.attributes, reader),
  );
}

/** Takes those on the screen as seen, and says which way the first of the others lies. */
export function sightCalls(stage: Scene, message: Message): Side | undefined {
  const calls = unseenCalls(message, stage.author);
  const editor = stage.editors.get(message.id);
  if (calls.length === 0 || !stage.list || !editor) return undefined;
  const { top, bottom } = stage.list.scroller.getBoundingClientRect();
  let side: Side | undefined;
  for (const call of calls.filter((it) => editor.shows(it))) {
    const topPx = editor.topPxAfter(call);
    if (topPx < top) side ??= "above";
    else if (topPx >= bottom) side ??= "below";
    else message.items.newMentions.delete(call);
  }
  return side;
}
