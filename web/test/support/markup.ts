import { type Conversation, spansOf } from "../../src/client";
import { BOB, startConversation } from "./federation";
import { Person } from "./person";

/** A message as the host has it, with the attributes that show in braces. */
export function markup(conversation: Conversation, index = 0): string {
  const spans = spansOf(conversation.document?.messages[index]?.items.slice() ?? []);
  const names = (attributes: ReadonlyMap<string, string>) =>
    [...attributes]
      .filter(([key]) => key !== "first")
      .map(([key, value]) => (key === "line" ? value : value === "1" ? key : `${key}=${value}`))
      .sort()
      .join(" ");
  return spans
    .map(({ text, attributes }) => (names(attributes) ? `{${names(attributes)}:${text}}` : text))
    .join("");
}

/** Bob, about to write the first message of a conversation on another domain. */
export async function bobComposes() {
  const conversation = await startConversation([BOB]);
  const bob = await Person.arrive(BOB, conversation.id);
  await bob.composer.click();
  return { bob, conversation, stored: () => markup(conversation) };
}

/** A message's lines on someone's screen, such as `check+ Milk` or `number>2@5 Fifth, nested`. */
export function linesOn(person: Person, index = 0): Promise<string[]> {
  return person
    .editor(index)
    .locator(".line")
    .evaluateAll((lines) =>
      lines.map(({ dataset: { line = "", checked, indent, start }, textContent }) => {
        const style = `${line}${checked === "true" ? "+" : ""}${indent ? `>${indent}` : ""}${start ? `@${start}` : ""}`;
        return style ? `${style} ${textContent}` : textContent;
      }),
    );
}
