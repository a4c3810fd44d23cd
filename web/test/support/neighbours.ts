import { expect } from "vitest";
import { attributesOf, NO_ATTRIBUTES } from "../../src/client";
import { BOB, saved, startConversation } from "./federation";
import { markup } from "./markup";
import { Person } from "./person";

/** Bob in a browser, and Alice, through the library, in the same message. */
export async function neighbours(text: string, attributes: Record<string, string> = {}) {
  const alice = await startConversation([BOB], (edits) =>
    edits.insert(edits.post(""), undefined, [{ text, attributes: attributesOf(attributes) }]),
  );
  const bob = await Person.arrive(BOB, alice.id, { cuttable: true });
  const message = alice.document?.messages[0] ?? expect.unreachable();
  /** Returns once the host has it. */
  const aliceTypes = async (position: number, text: string) => {
    alice.edit((edits) =>
      edits.insert(message, message.items.before(position), [{ text, attributes: NO_ATTRIBUTES }]),
    );
    await saved(alice);
  };
  const becomes = (expected: string) => expect.poll(() => markup(alice)).toBe(expected);
  return { alice, bob, message, aliceTypes, becomes };
}

/** Shows text as an input method's composition, or commits it. */
export async function inputMethodOf({ context, page }: Person) {
  const devtools = await context.newCDPSession(page);
  return {
    compose: (text: string) =>
      devtools.send("Input.imeSetComposition", {
        text,
        selectionStart: text.length,
        selectionEnd: text.length,
      }),
    commit: (text: string) => devtools.send("Input.insertText", { text }),
  };
}
