import { expect, vi } from "vitest";
import {
  Client,
  type Conversation,
  type Message,
  type Submission,
  type SubmissionStore,
} from "../../src/client";
import { typeAt } from "./documents";
import { type FakeHost, ID, type Link } from "./fake-host";

/** A client with a store and the host's conversation open. */
export class Tab {
  readonly client: Client;
  conversation: Conversation;
  stored: Submission[] = [];
  mayBeRefused = false;
  written = () => Promise.resolve();
  private readonly links: Link[] = [];

  constructor(
    host: FakeHost,
    readonly address: string,
    shared?: SubmissionStore["shared"],
  ) {
    const drop = (test: (it: Submission) => boolean) =>
      (this.stored = this.stored.filter((it) => !test(it)));
    this.client = new Client({
      address,
      token: "secret",
      nodes: ["https://one.example"],
      openSocket: (url) => {
        this.links.push(host.dial(url));
        return this.link;
      },
      store: {
        add: (added) => {
          drop((it) => it.writer === added.writer && it.number === added.number).push(added);
        },
        saved: (writer, number) => drop((it) => it.writer === writer && it.number <= number),
        refused: (refusal) => {
          expect(this.mayBeRefused).toBe(true);
          drop((it) => it.writer === refusal.writer);
        },
        written: () => this.written(),
        shared,
      },
    });
    this.conversation = this.client.open(ID);
  }

  get link(): Link {
    return this.links.at(-1) ?? expect.unreachable();
  }

  get message(): Message {
    return this.conversation.document?.messages[0] ?? expect.unreachable();
  }

  type(text: string, position = this.message.items.length): void {
    this.conversation.edit((edits) => typeAt(position, text)(edits, this.message));
  }

  reopen(): void {
    this.client.release(this.conversation);
    this.conversation = this.client.open(ID);
  }

  /** Loses the socket, and starts on another that does not open until it is moved. */
  cut(): void {
    this.link.close();
    this.client.retryNow();
  }

  /** Takes another tab's deltas into the store, and sends them. */
  adopt(submissions: readonly Submission[]): void {
    this.stored.push(...submissions);
    this.client.resend(submissions);
  }

  /** Ends the client, and returns what its store has. */
  close(): Submission[] {
    this.client.close();
    return this.stored.toSorted((a, b) => a.writer - b.writer || a.number - b.number);
  }
}

/** Delivers everything, for these tabs alone, until nothing is left. */
export async function settle(...tabs: Tab[]): Promise<void> {
  for (let round = 0; round < 10_000; round++) {
    await vi.advanceTimersByTimeAsync(0);
    const moved = tabs.flatMap(({ link }) => [link.upload(), link.serve(), link.download()]);
    if (!moved.includes(true)) return;
  }
  expect.unreachable("The clients never came to rest.");
}
