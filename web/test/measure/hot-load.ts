import { readFileSync } from "node:fs";
import WebSocket from "ws";
import {
  attributesOf,
  type Conversation,
  Edits,
  type Item,
  LocalDocument,
  type Message,
  NO_ATTRIBUTES,
} from "../../src/client";
import { Connection } from "../../src/client/session/connection";
import { type Head, Writer } from "../../src/client/session/writer";
import { randomFrom } from "../support/documents";
import { credentialsOf, homeOf } from "../support/federation";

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
  const links = await Promise.all(authors.map(connect));
  const timers: ReturnType<typeof setTimeout>[] = [];
  for (const { count, rate, shared = false } of scenario.clients) {
    for (let i = 0; i < count; i++) {
      const slot = timers.length;
      const link = links[slot % links.length];
      if (!link) break;
      const typist = new Typist(conversation.id, link.address, LocalDocument.load(content), shared);
      const head = conversation.head;
      let dueMs = performance.now();
      const next = () => {
        dueMs += (500 + random(1000)) / rate;
        timers[slot] = setTimeout(
          () => {
            for (const { bytes } of typist.act(head)) {
              link.connection.send({
                case: "submit",
                value: { conversation: conversation.id, delta: bytes },
              });
            }
            next();
          },
          Math.max(1, dueMs - performance.now()),
        );
      };
      next();
    }
  }
  return () => {
    timers.forEach(clearTimeout);
    for (const { connection } of links) connection.close();
  };
}

async function connect(address: string): Promise<{ address: string; connection: Connection }> {
  const { token } = await credentialsOf(address);
  return new Promise((resolve) => {
    const connection: Connection = new Connection(
      { token, nodes: homeOf(address).urls, openSocket: (url) => new WebSocket(url) },
      {
        opened: () => resolve({ address, connection }),
        received: () => undefined,
        stateChanged: () => undefined,
        isLoading: () => false,
      },
    );
  });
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
    const live = items.slice();
    const caret = items.liveAtOrBefore(this.caret);
    const end = caret ? live.indexOf(caret) + 1 : 0;
    return live.slice(Math.max(0, end - count), end);
  }
}
