import { Goodbye_Cause } from "../generated/lattice/client_pb";
import { domainOf, isConversation } from "../names";
import { Connection, type ConnectionState, type Endpoint, type Incoming } from "./connection";
import { Conversation } from "./conversation";
import { Listeners } from "./listeners";
import { Outbox, type Refusal, type SaveState, type SubmissionStore, type Wait } from "./outbox";
import type { Submission } from "./writer";

export interface ClientOptions extends Endpoint {
  /** The account that the token belongs to. */
  readonly address: string;
  readonly store?: SubmissionStore;
  /** Whether to hear of changes to conversations that are not open. */
  readonly watchInbox?: boolean;
}

/** One account's link to its server. It reconnects, resumes and resends by itself. */
export class Client {
  readonly stateChanges = new Listeners();
  /** Names a conversation of this account that has changed. */
  readonly inboxChanges = new Listeners<string>();
  /** Fires when a delta is made, held, saved or refused, in any conversation. */
  readonly saveChanges = new Listeners();
  readonly refusals = new Listeners<Refusal>();
  private readonly conversations = new Map<string, Conversation>();
  private readonly connection: Connection;
  private readonly outbox: Outbox;

  constructor(private readonly options: ClientOptions) {
    this.outbox = new Outbox({
      send: (message) => this.connection.send(message),
      store: options.store,
      changed: (id) => {
        this.conversations.get(id)?.changes.notify();
        this.saveChanges.notify();
      },
      refused: (refusal) => {
        this.conversations.get(refusal.conversation)?.receiveRefusal(refusal.writer);
        this.refusals.notify(refusal);
      },
    });
    this.connection = new Connection(options, {
      opened: () => this.restore(),
      received: (message) => this.receive(message),
      stateChanged: () => this.stateChanges.notify(),
      isLoading: () => [...this.conversations.values()].some(({ access }) => access === "loading"),
    });
  }

  get state(): ConnectionState {
    return this.connection.state;
  }

  /** The domain's nodes, the one in use first. */
  get nodes(): readonly string[] {
    return this.connection.nodes;
  }

  /** Over all conversations, open or not. */
  get saveState(): SaveState {
    return this.outbox.state();
  }

  /** One for each writer with unsaved deltas. */
  waits(): Wait[] {
    return this.outbox.waits();
  }

  open(id: string): Conversation {
    if (!isConversation(id)) throw new RangeError("That is not a conversation's id.");
    return this.conversations.get(id) ?? this.add(id, false);
  }

  /** Starts a conversation on this account's domain. It takes edits at once, even offline. */
  create(): Conversation {
    const { address } = this.options;
    const name = crypto.randomUUID().replaceAll("-", "").slice(0, 24);
    const conversation = this.add(`${domainOf(address)}/${name}`, true);
    conversation.edit((edits) => edits.setParticipant(address, "owner"));
    return conversation;
  }

  /** Stops updates. The conversation's unsaved deltas are still sent. */
  release(conversation: Conversation): void {
    if (!this.conversations.delete(conversation.id)) return;
    conversation.completeWriter();
    conversation.close();
  }

  /** Sends an earlier writer's stored deltas, unchanged. Give them in order. */
  resend(submissions: readonly Submission[]): void {
    for (const submission of submissions) this.outbox.resume(submission);
    for (const conversation of this.conversations.values()) conversation.takeOver();
  }

  /** Call it when the program may be about to end. The next one can then type after unsaved text. */
  completeWriters(): void {
    for (const conversation of this.conversations.values()) conversation.completeWriter();
  }

  retryNow(): void {
    this.connection.retryNow();
  }

  close(): void {
    for (const conversation of this.conversations.values()) this.release(conversation);
    this.outbox.close();
    this.connection.close();
  }

  private add(id: string, create: boolean): Conversation {
    const conversation = new Conversation(
      id,
      {
        address: this.options.address,
        outbox: this.outbox,
        send: (message) => this.connection.send(message),
      },
      create,
    );
    this.conversations.set(id, conversation);
    conversation.sendOpen();
    return conversation;
  }

  private restore(): void {
    if (this.options.watchInbox) this.connection.send({ case: "watchInbox", value: true });
    for (const conversation of this.conversations.values()) conversation.sendOpen();
    this.outbox.resendAll();
  }

  private receive(message: Incoming): void {
    switch (message.case) {
      case "held":
        this.outbox.pacing.ask(message.value.conversation, message.value.gatherMs);
        this.outbox.held(message.value);
        break;
      case "saved":
        this.outbox.pacing.ask(message.value.conversation, message.value.gatherMs);
        this.outbox.saved(Number(message.value.writer), Number(message.value.number));
        break;
      case "refused":
        this.outbox.refused(message.value);
        break;
      case "deferred":
        this.outbox.deferred(message.value);
        break;
      case "goodbye":
        if (message.value.cause === Goodbye_Cause.BAD_REQUEST) {
          this.outbox.rejected(message.value.reason);
        }
        break;
      case "inboxChanged":
        this.inboxChanges.notify(message.value);
        break;
      case "welcome":
      case undefined:
        break;
      default:
        this.route(message);
    }
  }

  private route(message: Extract<Incoming, { value: { conversation: string } }>): void {
    const conversation = this.conversations.get(message.value.conversation);
    if (!conversation) return;
    if (message.case === "snapshot") conversation.receiveSnapshot(message.value);
    if (message.case === "update") conversation.receiveUpdate(message.value);
    if (message.case === "leap") conversation.receiveLeap(message.value);
    if (message.case === "cursors") conversation.receiveCursors(message.value);
    if (message.case === "status") conversation.receiveStatus(message.value);
    if (message.case === "closed") conversation.receiveClosed(message.value);
    conversation.changes.notify();
  }
}
