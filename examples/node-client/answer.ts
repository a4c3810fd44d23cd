// Waits for an invitation, prints the conversation's first message, and answers it.
//
//   npm install && npm run build && LATTICE_PASSWORD=... node dist/answer.js URL NAME ANSWER
import { setTimeout as sleep } from "node:timers/promises";
import { Client, type Conversation, HttpApi } from "lattice-client";
import WebSocket from "ws";

/** A snapshot of the largest conversation is over the default. */
const LARGEST = { maxPayload: 256 << 20 };

const [url, name, answer] = process.argv.slice(2);
const nodes = [url];
const credentials = await new HttpApi(() => nodes).signIn(name, process.env.LATTICE_PASSWORD ?? "");
const api = new HttpApi(() => nodes, credentials.token);
const openSocket = (to: string) => new WebSocket(to, LARGEST);
const client = new Client({ ...credentials, nodes, openSocket });

const conversation = client.open(await invitation());
await until(conversation, () => conversation.canEdit);
console.log(conversation.document?.messages[0].text);
conversation.edit((edits) => edits.post(answer));
await until(conversation, () => ["saved", "refused"].includes(conversation.saveState));
client.close();
if (conversation.refusal) throw new Error(`The answer was refused: ${conversation.refusal.reason}`);

async function invitation(): Promise<string> {
  for (;;) {
    const { conversations } = await api.inbox({ limit: 20 });
    const invited = conversations.find((entry) => entry.invited);
    if (invited) return invited.id;
    await sleep(500);
  }
}

function until({ changes }: Conversation, holds: () => boolean): Promise<void> {
  return new Promise((resolve) => {
    const stop = changes.subscribe(() => {
      if (!holds()) return;
      stop();
      resolve();
    });
  });
}
