import { readFileSync } from "node:fs";
import {
  attributesOf,
  type Conversation,
  Edits,
  type Item,
  LocalDocument,
  type Message,
  NO_ATTRIBUTES,
} from "../../src/client";
import { type Head, Writer } from "../../src/client/session/writer";
import { randomFrom } from "../support/documents";
import { clientOf } from "../support/federation";

interface Scenario {
  clients: { count: number; rate: number; shared?: boolean }[];
}

const ALPHABET = "abcdefghijklmnopqrstuvwxyz     ";
const SPAN = 60;
const random = randomFrom(3);

export function randomText(length: number): string {
  return Array.from({ length }, () => ALPHABET[random(ALPHABET.length)]).join("");
}

/**
 * Starts hot.json's editors, with the default mix of scenarios/FORMAT.md. Returns how to stop them.
 *
 * They only write. Reading too would cost 600,000 deliveries a second, which the measured browser
 * would have to share the machine with; the host rebases their edits all the same.
 */
export async function startHotLoad(
  conversation: Conversation,
  authors: readonly string[],
): Promise<() => void> {
  const scenario = JSON.parse(readFileSync("../scenarios/hot.json", "utf8")) as Scenario;
  const content = conversation.document?.content() ?? new Uint8Array();
  const clients = await Promise.all(authors.map(clientOf));
  const typists = scenario.clients
    .flatMap((group) => Array.from({ length: group.count }, () => group))
    .map(({ rate, shared = false }, i) => {
      const author = authors[i % authors.length] ?? "";
      return {
        rate,
        typist: new Typist(conversation.id, author, LocalDocument.load(content), shared),
      };
    });
  const { head } = conversation;
  let running = true;
  typists.forEach(({ rate, typist }, i) => {
    let dueMs = performance.now();
    const schedule = () => {
      dueMs += (500 + random(1000)) / rate;
      setTimeout(act, Math.max(1, dueMs - performance.now()));
    };
    const act = () => {
      if (!running) return;
      clients[i % clients.length]?.resend(typist.act(head));
      schedule();
    };
    schedule();
  });
  return () => (running = false);
}

class Typist {
  private readonly writer: Writer;
  private message: Message | undefined;
  private caret: Item | undefined;

  constructor(
    conversation: string,
    private readonly author: string,
    private readonly document: LocalDocument,
    private readonly shared: boolean,
  ) {
    this.writer = new Writer(conversation, author);
    if (shared) this.message = document.messages[0];
    this.caret = this.message?.items.before(random(this.message.items.length));
  }

  act(head: Head) {
    const edits = new Edits(this.document, this.author);
    const { message } = this;
    const kind = random(1000);
    if (!message || kind >= 990) this.reply(edits);
    else if (kind < 840) this.type(edits, message, 1);
    else if (kind < 920) edits.delete(message, this.behindCaret(message, 1));
    else if (kind < 970) this.jump(edits, message);
    else if (kind < 975) this.type(edits, message, 1 + random(SPAN));
    else if (kind < 980) edits.delete(message, this.behindCaret(message, 1 + random(SPAN)));
    else
      edits.format(
        message,
        this.behindCaret(message, 1 + random(SPAN)),
        attributesOf({ bold: "1" }),
      );
    if (edits.ops.length === 0 && message) this.type(edits, message, 1);
    return this.writer.write(edits.ops, head);
  }

  private type(edits: Edits, message: Message, length: number): void {
    this.caret = edits
      .insert(message, this.caret, [{ text: randomText(length), attributes: NO_ATTRIBUTES }])
      .at(-1);
  }

  private jump(edits: Edits, message: Message): void {
    this.caret = message.items.before(random(message.items.length + 1));
    this.type(edits, message, 1);
  }

  private reply(edits: Edits): void {
    const { messages } = this.document;
    const reply = edits.post(randomText(1), messages[random(messages.length)]?.id);
    if (this.shared) return;
    this.message = reply;
    this.caret = reply.items.before(1);
  }

  private behindCaret({ items }: Message, count: number): Item[] {
    const end = items.visiblePositionAfter(this.caret);
    return items.slice(Math.max(0, end - count), end);
  }
}
