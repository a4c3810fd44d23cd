import { attributesOf, type Conversation, NO_ATTRIBUTES } from "../../src/client";
import { saved } from "./federation";

/** Posts a message that begins with a mention. */
export async function mention(conversation: Conversation, whom: string, words = ""): Promise<void> {
  conversation.edit((edits) => {
    edits.insert(edits.post(""), undefined, [
      { text: `@${whom.replace(/@.*/, "")}`, attributes: attributesOf({ mention: whom }) },
      { text: ` ${words}`, attributes: NO_ATTRIBUTES },
    ]);
  });
  await saved(conversation);
}

/** Each run of text that calls someone, as `@bob=bob@beta.test`. */
export function mentionsIn({ document }: Conversation): string[] {
  return (document?.messages ?? []).flatMap(({ items }) => {
    const runs: { text: string; whom: string | undefined }[] = [];
    for (const { char, attributes } of items.slice()) {
      const [last, whom] = [runs.at(-1), attributes.get("mention")];
      if (last && last.whom === whom && char !== "@") last.text += char;
      else runs.push({ text: char, whom });
    }
    return runs.flatMap(({ text, whom }) => (whom ? `${text}=${whom}` : []));
  });
}
