import { Goodbye_Cause, type InboxNews as WireNews } from "../generated/lattice/client_pb";
import { domainOf, isConversation } from "../names";
import { Connection, type ConnectionState, type Endpoint, type Incoming } from "./connection";
import { Conversation } from "./conversation";
import { EarlyRefusals } from "./early-refusals";
import { Announcer, Listeners } from "./listeners";
import { Outbox, type Refusal, type SaveState, type SubmissionStore, type Wait } from "./outbox";
import { type AboutConversation, Subscriptions } from "./subscriptions";
import type { Submission } from "./submission";

export interface ClientOptions extends Endpoint {
  /** The account that the token belongs to. */
  readonly address: string;
  readonly store?: SubmissionStore;
  /** Whether to hear of changes to conversations that are not open. */
  readonly watchInbox?: boolean;
  /** As `watchInbox`, but for `inboxNews` in place of `inboxChanges`. */
  readonly inboxNews?: boolean;
  /** Lets snapshots leave out over 1,000 participants. See `Conversation.loadParticipants`. */
  readonly mayOmitParticipants?: boolean;
}

/** What has happened to one of the account's conversations. client.proto explains each field. */
export type InboxNews = Readonly<Omit<WireNews, "$typeName" | "$unknown">>;

/** A node of 0.5.0 does not say what has happened. */
const ANYTHING = { changed: true, personal: true, read: true, held: true, refused: true };

/** One account's link to its server. It reconnects, resumes and resends by itself. */
export class Client {
  readonly stateChanges = new Listeners();
  /** Names a conversation of this account that has changed. */
  readonly inboxChanges = new Listeners<string>();
  /** That a conversation has `changed` comes once, until `hearAgain`. */
  readonly inboxNews = new Listeners<InboxNews>();
  /** Fires when a delta is made, held, saved or refused, in any conversation. */
  readonly saveChanges = new Listeners();
  /** Fires when deltas will never be saved, with all that they would have done. */
  readonly refusals = new Listeners<Refusal>();
  private nameSuffix = "";
  private readonly conversations = new Map<string, Conversation>();
  private readonly connection: Connection;
  private readonly outbox: Outbox;
  private readonly announcer = new Announcer();
  private readonly subscriptions = new Subscriptions((message) => this.connection.send(message));
  private readonly earlyRefusals = new EarlyRefusals({
    isEarly: ({ conversation, writer, number }) =>
      this.conversations.get(conversation)?.awaitsBefore(Number(writer), Number(number)) === true,
    isConnected: () => this.state === "connected",
    deliver: (refused) => this.announcer.during(() => this.outbox.refused(refused)),
  });
  /** The conversations with a refusal that no listener was there to hear. */
  private readonly unheard = new Set<string>();

  constructor(private readonly options: ClientOptions) {
    this.outbox = new Outbox({
      send: (message) => this.connection.send(message),
      store: options.store,
      changed: (id) => this.saveStateChanged(id),
      typingFrom: ({ conversation, writer, number }) =>
        this.conversations.get(conversation)?.typingOf(writer, number),
      refused: (refusal, number) => {
        if (this.refusals.isEmpty) this.unheard.add(refusal.conversation);
        this.conversations.get(refusal.conversation)?.receiveRefusal(refusal.writer, number);
        this.announcer.tell(this.refusals, refusal);
      },
    });
    this.connection = new Connection(options, {
      opened: () => this.announcer.during(() => this.restore()),
      received: (message) => this.announcer.during(() => this.receive(message)),
      stateChanged: () => this.stateChanged(),
      isLoading: () => [...this.conversations.values()].some((it) => it.awaitsSnapshot),
      isAnswered: () => this.subscriptions.areAnswered,
    });
  }

  get state(): ConnectionState {
    return this.connection.state;
  }

  /** The domain's nodes, the one in use first. */
  get nodes(): readonly string[] {
    return this.connection.nodes;
  }

  /**
   * Whether this connection's `inboxNews` goes on from the last one's, so that no list need be loaded
   * again. A change that was kept back for `hearAgain` is not told.
   */
  get resumesNews(): boolean {
    return this.connection.resumesNews;
  }

  /** How long after connecting to ask for what it has missed, so that a crowd does not ask at once. */
  get catchUpMs(): number {
    return this.connection.catchUpMs;
  }

  /** Over all conversations, open or not. It leaves out refusals that `refusals` has delivered. */
  get saveState(): SaveState {
    const state = this.outbox.state();
    return state === "saved" && this.unheard.size > 0 ? "refused" : state;
  }

  /** Says that nobody is looking. That spares the server, and a failed node is noticed later. */
  setDozing(isDozing: boolean): void {
    this.connection.setDozing(isDozing);
  }

  /** The program has dealt with the conversation's refusal, so `saveState` can be "saved" again. */
  dismissRefusal(id: string): void {
    this.unheard.delete(id);
    this.outbox.dismissRefusal(id);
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
    const conversation = this.add(`${domainOf(address)}/${this.newName()}`, true);
    conversation.edit((edits) => edits.setParticipant(address, "owner"));
    return conversation;
  }

  /** For a new conversation. A domain that recovers from a backup knows that it is no repeat. */
  newName(): string {
    return crypto.randomUUID().replaceAll("-", "").slice(0, 24) + this.nameSuffix;
  }

  /** Stops updates and edits. The conversation's unsaved deltas are still sent. */
  release(conversation: Conversation): void {
    if (this.conversations.get(conversation.id) !== conversation) return;
    this.conversations.delete(conversation.id);
    conversation.release();
    this.earlyRefusals.deliverDue();
  }

  /** Sends an earlier writer's stored deltas, unchanged. Give them in order. */
  resend(submissions: readonly Submission[]): void {
    this.announcer.during(() => {
      this.outbox.adopt(submissions);
      for (const id of new Set(submissions.map(({ conversation }) => conversation)))
        this.conversations.get(id)?.receiveBacklog();
    });
  }

  /** Stops sending the deltas of a conversation that is not open, for another client to `resend`. */
  withdraw(id: string): Submission[] {
    return this.conversations.has(id) ? [] : this.outbox.withdraw(id);
  }

  /** Asks for the next news that the conversation has changed, or for what was kept back. */
  hearAgain(id: string): void {
    this.connection.send({ case: "hearAgain", value: id });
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
        mayOmitParticipants: this.options.mayOmitParticipants,
        outbox: this.outbox,
        subscriptions: this.subscriptions,
        announcer: this.announcer,
        send: (message) => this.connection.send(message),
      },
      create,
    );
    this.conversations.set(id, conversation);
    conversation.sendOpen();
    return conversation;
  }

  private stateChanged(): void {
    if (this.state !== "connected")
      for (const { presence } of this.conversations.values()) presence.doubt();
    this.announcer.tell(this.stateChanges);
  }

  private saveStateChanged(id: string): void {
    const conversation = this.conversations.get(id);
    conversation?.backlogChanged();
    if (conversation) this.announcer.tell(conversation.changes);
    this.announcer.tell(this.saveChanges);
  }

  private restore(): void {
    this.subscriptions.reset();
    if (this.options.watchInbox || this.options.inboxNews)
      this.connection.send({ case: "watchInbox", value: true });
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
        this.earlyRefusals.receive(message.value);
        break;
      case "deferred":
        this.outbox.deferred(message.value);
        break;
      case "goodbye":
        // Before the welcome, it is the Hello that is bad.
        if (message.value.cause === Goodbye_Cause.BAD_REQUEST && this.state === "connected") {
          this.outbox.rejected(message.value.reason);
        }
        break;
      case "inboxChanged":
        this.announcer.tell(this.inboxChanges, message.value);
        this.announcer.tell(this.inboxNews, { ...ANYTHING, conversation: message.value });
        break;
      case "inboxNews":
        this.announcer.tell(this.inboxNews, message.value);
        break;
      case "welcome":
        this.nameSuffix = message.value.nameSuffix;
        break;
      case "newsMark":
      case undefined:
        break;
      default:
        this.route(message);
    }
    this.earlyRefusals.deliverDue();
  }

  private route(message: AboutConversation): void {
    const conversation = this.conversations.get(message.value.conversation);
    if (!this.subscriptions.admit(message) || !conversation) return;
    if (message.case === "resumed") conversation.receiveResumed();
    if (message.case === "snapshot") conversation.receiveSnapshot(message.value);
    if (message.case === "update") conversation.receiveUpdate(message.value);
    if (message.case === "leap") conversation.receiveLeap(message.value);
    if (message.case === "cursors") conversation.receiveCursors(message.value);
    if (message.case === "participants") conversation.receiveParticipants(message.value);
    if (message.case === "status") conversation.receiveStatus(message.value);
    if (message.case === "closed") conversation.receiveClosed(message.value);
    this.announcer.tell(conversation.changes);
  }
}
