import { signal } from "@preact/signals";
import { createContext } from "preact";
import { useContext } from "preact/hooks";
import {
  Client,
  type ConnectionState,
  type Conversation,
  type Credentials,
  HttpApi,
  Listeners,
} from "../../client";
import { MentionWatch } from "../alerts/mention-watch";
import { Notifications } from "../alerts/notifications";
import { DOZE_AFTER_MS } from "../conversation/dozing";
import { explainRefusal } from "../ui/explanations";
import { Throttle } from "../ui/throttle";
import { toast } from "../ui/toasts";
import { forgetToken } from "./accounts";
import { DeviceStore } from "./device-store";
import { Errands } from "./errands";
import { HeldTexts } from "./held-texts";
import { Inbox } from "./inbox";
import { InboxPace } from "./inbox-pace";
import { LeftEdits } from "./left-edits";
import { loadProfile, profile } from "./names";
import { answers, knownNodes, rememberNodes } from "./nodes";
import { RefusedTexts } from "./refused-texts";
import { endSignIn } from "./sign-outs";
import { TypingStatus } from "./typing-status";
import { listUndone } from "./undone";

/** The list is loaded once the socket is up, and also before if that takes longer. */
const SOCKET_WAIT_MS = 500;
const CHANGED = { changed: true, personal: false, read: false, held: false, refused: false };

/** Everything that belongs to the account that this tab uses. */
export class Session {
  readonly address: string;
  readonly client: Client;
  readonly api: HttpApi;
  readonly errands: Errands;
  readonly inbox: Inbox;
  readonly inboxPace: InboxPace;
  readonly refused: RefusedTexts;
  readonly held: HeldTexts;
  readonly notifications: Notifications;
  readonly typing: TypingStatus;
  readonly connection = signal<ConnectionState>("connecting");
  /** Conversations that were left with unsaved edits, and how to stop watching each. */
  private readonly draining = new Map<Conversation, () => void>();
  private readonly leftEdits: LeftEdits;
  /** Fires some time after a connection that did not resume the news, for what has changed unheard. */
  private readonly catchUps = new Listeners();
  private catchUpTimer = setTimeout(() => this.inbox.refresh(), SOCKET_WAIT_MS);
  private dozeTimer: ReturnType<typeof setTimeout> | undefined;
  private readonly profileLoads: Throttle = new Throttle(0, () =>
    loadProfile(this.api, this.profileLoads.retryIfPassing),
  );
  private readonly closing = new AbortController();

  static async start(credentials: Credentials): Promise<Session> {
    const session = new Session(credentials, await DeviceStore.open(credentials.address));
    session.store.resendThrough((submissions) => {
      session.client.resend(submissions);
      session.leftEdits.add(submissions);
    });
    return session;
  }

  private constructor(
    private readonly credentials: Credentials,
    readonly store: DeviceStore,
  ) {
    this.address = credentials.address;
    profile.value = undefined;
    this.client = new Client({
      ...credentials,
      nodes: knownNodes(),
      openSocket: (url) => new WebSocket(url),
      answers,
      store,
      inboxNews: true,
      mayOmitParticipants: true,
    });
    this.api = new HttpApi(() => this.client.nodes, credentials.token);
    this.leftEdits = new LeftEdits(this.address, this.api);
    this.inbox = new Inbox(this.api);
    this.notifications = new Notifications(this.address, this.api);
    this.inboxPace = new InboxPace(this.client, this.inbox);
    new MentionWatch(this.address, this.inbox, this.notifications);
    this.errands = new Errands(this.address, this.api, (kind, id) =>
      kind === "dismiss" ? this.inbox.drop(id) : this.refused.loadFromServer(),
    );
    this.refused = new RefusedTexts(this.api, store, this.errands);
    this.held = new HeldTexts(this.address, this.api, this.refused, this.client);
    this.typing = new TypingStatus(this.address, this.client, store);
    this.client.stateChanges.subscribe(() => this.connectionChanged());
    this.client.inboxNews.subscribe((news) => {
      this.inboxPace.hear(news);
      this.held.hear(news);
      if (news.refused) this.refused.refresh();
    });
    this.client.refusals.subscribe((refusal) => {
      this.client.dismissRefusal(refusal.conversation);
      // A departure takes its conversation off the list before it has an answer.
      this.inbox.reload(refusal.conversation);
      if (refusal.text) void this.refused.loadFromServer();
      else if (listUndone(refusal).length < 2)
        toast(`Your change was not saved. ${explainRefusal(refusal.reason)}`);
    });
    const { signal } = this.closing;
    for (const unsubscribe of [
      store.tabs.refusalChanges.subscribe(() => void this.refused.loadFromServer()),
      store.tabs.wants.subscribe(({ conversation, tab }) => this.handOver(conversation, tab)),
    ])
      signal.addEventListener("abort", unsubscribe);
    addEventListener("pagehide", () => store.writeNow(), { signal });
    addEventListener("online", () => this.client.retryNow(), { signal });
    document.addEventListener("visibilitychange", () => this.shownOrHidden(), { signal });
    if (document.hidden) this.shownOrHidden();
    // The server does not announce a new name.
    addEventListener("focus", () => this.profileLoads.request(), { signal });
    document.addEventListener("visibilitychange", () => this.inboxPace.reconsider(), { signal });
    const isAtRisk = () => this.typing.atRisk;
    addEventListener("beforeunload", (event) => isAtRisk() && event.preventDefault(), { signal });
  }

  /** Calls back when a conversation that passes the test has changed, or may have unnoticed. */
  watch(test: (id: string) => boolean, changed: () => void): () => void {
    const stops = [
      this.client.inboxNews.subscribe(({ conversation }) => test(conversation) && changed()),
      this.catchUps.subscribe(changed),
    ];
    return () => stops.forEach((stop) => stop());
  }

  /** The others join as editors. */
  startConversation(others: readonly string[], attributes: Record<string, string>): Conversation {
    const conversation = this.client.create();
    conversation.edit((edits) => {
      for (const [key, value] of Object.entries(attributes))
        edits.setAttribute(key, value.toWellFormed());
    });
    const guests = others.filter((other) => other !== this.address);
    conversation.invite(guests, "editor");
    return conversation;
  }

  open(id: string): Conversation {
    this.errands.forget("dismiss", id);
    const conversation = this.client.open(id);
    this.stopDraining(conversation);
    this.store.tabs.show(id);
    this.leftEdits.show(conversation);
    return conversation;
  }

  /** Keeps it open until its edits are saved, so that coming back shows them in place. */
  leave(conversation: Conversation): void {
    const releaseIfSaved = () => this.releaseIfSaved(conversation);
    conversation.moveCursor(undefined);
    this.leftEdits.hide(conversation);
    this.draining.set(conversation, conversation.changes.subscribe(releaseIfSaved));
    releaseIfSaved();
    this.store.tabs.hide(conversation.id);
    if (this.draining.has(conversation)) this.store.tabs.greet();
  }

  /** This browser stops using the sign-in at once. The server ends it as soon as it can be told. */
  signOut(): void {
    endSignIn(this.credentials);
    forgetToken(this.credentials.token);
  }

  close(): void {
    this.closing.abort();
    this.inbox.close();
    this.inboxPace.reset();
    clearTimeout(this.catchUpTimer);
    clearTimeout(this.dozeTimer);
    this.notifications.close();
    this.profileLoads.cancel();
    this.errands.close();
    this.held.close();
    this.refused.close();
    this.client.close();
    this.typing.close();
    this.store.release();
  }

  private shownOrHidden(): void {
    clearTimeout(this.dozeTimer);
    if (document.hidden) {
      this.dozeTimer = setTimeout(() => this.client.setDozing(true), DOZE_AFTER_MS);
    } else {
      this.client.setDozing(false);
      // A hidden tab's next try may be a minute away.
      this.client.retryNow();
    }
  }

  private releaseIfSaved(conversation: Conversation): void {
    if (conversation.saveState !== "saved") return;
    this.stopDraining(conversation);
    this.client.release(conversation);
  }

  private stopDraining(conversation: Conversation): void {
    this.draining.get(conversation)?.();
    this.draining.delete(conversation);
  }

  /** Only the tab that has a writer's deltas can show them in place, and type after them. */
  private handOver(id: string, tab: string): void {
    const left = [...this.draining.keys()].find((conversation) => conversation.id === id);
    if (left) {
      this.stopDraining(left);
      this.client.release(left);
    }
    const submissions = this.client.withdraw(id);
    this.leftEdits.forget(submissions);
    if (submissions.length > 0) void this.store.handOver(submissions, tab);
  }

  private connectionChanged(): void {
    const { state } = this.client;
    this.connection.value = state;
    if (state === "unauthorized") forgetToken(this.credentials.token);
    if (state === "connected") {
      rememberNodes(this.client.nodes);
      this.errands.resume();
      const changing = this.inboxPace.reset();
      if (this.client.resumesNews) {
        for (const conversation of changing)
          this.client.inboxNews.notify({ ...CHANGED, conversation });
      } else {
        clearTimeout(this.catchUpTimer);
        this.catchUpTimer = setTimeout(() => this.catchUp(), this.client.catchUpMs);
      }
    }
  }

  private catchUp(): void {
    if (!profile.peek()) this.profileLoads.request();
    this.notifications.renew();
    this.inbox.refresh();
    this.held.refresh();
    this.refused.refresh();
    this.catchUps.notify();
  }
}

export const SessionContext = createContext<Session | undefined>(undefined);

export function useSession(): Session {
  const session = useContext(SessionContext);
  if (!session) throw new Error("There is no session above this component.");
  return session;
}
