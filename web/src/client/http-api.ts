import { fromBinary } from "@bufbuild/protobuf";
import type { Attention, Choices } from "./attention";
import { attributesOf } from "./document/attributes";
import { decodeChange } from "./document/codec";
import { type FileInfo, fileOf } from "./document/files";
import { type Change, type Role, type Span } from "./document/ops";
import { isWholeHistory } from "./history-file";
import { UpdateSchema } from "./generated/lattice/client_pb";
import type { Origin } from "./document/origins";

/** For a response's headers. */
const ANSWER_TIMEOUT_MS = 15_000;
/** A body may take as long as it needs, if it never stops for this long. */
const BODY_PAUSE_MS = 30_000;
/** A proxy gives the other two for a node that is down. */
const TRY_ANOTHER_NODE = [502, 503, 504];
/** If so many say that they are unavailable, the rest would too. */
const MOST_UNAVAILABLE = 3;
const FILE_WAIT_S = 5;
const CHECK_MS = 1000;
const SECRET_BYTES = 24;
const INBOX_PAGE_ENTRIES = 100;

export interface ServerInfo {
  readonly domain: string;
  readonly nodes: readonly string[];
  /** If the domain has single sign-on: what it is called, and whether passwords work too. */
  readonly provider?: { readonly label: string; readonly passwords: boolean };
}

export interface Credentials {
  readonly address: string;
  readonly token: string;
}

export interface InboxEntry extends Attention {
  readonly snippet?: string;
  readonly version: number;
  readonly unread: number;
  readonly updatedMs: number;
  /** The inbox has the highest first. A node of 0.5.0 does not say. */
  readonly recency?: number;
  /** Only the first few of a large conversation. */
  readonly participants: readonly { readonly address: string; readonly status?: Absence }[];
  /** Whether this account was added, and has neither read it nor written in it. */
  readonly invited: boolean;
  /** As `invited`, but having left it before does not count as writing. */
  readonly newGuest: boolean;
  /** Whether this account has been brought back since it last read. */
  readonly addedAgain?: boolean;
  /** In a search, the message that the snippet is from. */
  readonly match?: number;
  /** `conversation#message`, for a private reply. */
  readonly parent?: string | null;
}

export interface InboxQuery {
  /** Words to search for. */
  readonly q?: string;
  /** A conversation whose private replies to list. */
  readonly parent?: string;
  /** Only those that count as unread. */
  readonly unread?: boolean;
  /** Only those with an unread mention. */
  readonly mentioned?: boolean;
  /** Only archived ones, or only the others. */
  readonly archived?: boolean;
  /** Those that the account can join, in place of its inbox. */
  readonly open?: boolean;
  readonly limit: number;
}

/** A group that can be a participant. Only one of the directory has a name. */
export interface PublishedGroup {
  readonly address: string;
  readonly name?: string;
}

export interface InboxPage {
  readonly conversations: readonly InboxEntry[];
  readonly next?: string | null;
  /** Whether the server left out what it has yet to index, or has too little memory for. */
  readonly partial?: boolean;
}

export interface ChangesPage {
  readonly changes: readonly Change[];
  /** The history's after the last of them, in hex. */
  readonly hash?: string;
  /** Whether the conversation had later versions when it was read. */
  readonly more: boolean;
}

/** One writer's edits that the account's server holds, and that their host has not answered. */
export interface HeldText {
  readonly id: string;
  readonly conversation: string;
  readonly writer: number;
  /** The numbers of its first and last delta. */
  readonly first: number;
  readonly last: number;
  /** Empty if they change only people, or what was there before. */
  readonly text: string;
}

export interface HeldPage {
  readonly held: readonly HeldText[];
  readonly next?: string;
}

export interface RefusedText {
  readonly id: string;
  readonly conversation: string;
  readonly reason: string;
  readonly text: string;
  readonly timeMs: number;
}

export interface RefusedPage {
  readonly refused: RefusedText[];
  /** Whether there are others, which appear once these are discarded. */
  readonly more?: boolean;
}

/** A token without any can do all that its account can. */
export interface TokenLimits {
  /** A hook only posts, to its `conversation`. */
  readonly access?: "read" | "hook";
  readonly conversation?: string;
  readonly expiresMs?: number;
}

export interface TokenInfo extends TokenLimits {
  readonly id: string;
  readonly label: string;
  readonly createdMs: number;
  /** Whether it is the token that asked. */
  readonly current: boolean;
}

/** Why nobody may be reading under a participant's address. */
export type Absence = "unknown" | "disabled" | "undelivered" | "outdated" | "unreachable";

export interface ParticipantList {
  /** Whether no owner is present, so that someone else may become one. */
  readonly orphaned: boolean;
  /**
   * The first version that the account may read, and whether people may read what was deleted
   * before they were added. A node of 0.5.0 does not say, and hides nothing.
   */
  readonly history?: { readonly from: number; readonly shared: boolean };
  readonly participants: readonly {
    readonly address: string;
    readonly role: Role;
    readonly status?: Absence;
  }[];
}

/** Someone, with their display name if it is known. */
export interface Named {
  readonly address: string;
  readonly name?: string;
}

export interface Profile extends Named {
  /** Whether their organisation sets the name. */
  readonly managed: boolean;
  readonly hasPassword: boolean;
}

export interface GroupName {
  readonly id: string;
  readonly name: string;
}

export interface Group extends GroupName {
  readonly members: readonly Named[];
  /** Whether it has too many to list. */
  readonly more: boolean;
}

export interface Completions {
  readonly people: readonly Named[];
  readonly groups: readonly GroupName[];
  /** Whether asking again in a moment may find more. */
  readonly partial: boolean;
}

export type AddressStatus = "known" | "unknown" | "disabled" | "elsewhere" | "undelivered";

export type ErasureState =
  "ready" | "may_keep" | "pending" | "kept" | "erasing" | "erased" | "unsupported";

export interface Erasure {
  readonly erased: boolean;
  /** An owner's address, `operator` or `retention`. */
  readonly by?: string;
  readonly timeMs?: number;
  readonly domains: Readonly<Record<string, ErasureState>>;
}

/** Which messages to erase: these, or all that meet the conditions. */
export type MessageChoice = (
  | { readonly messages: readonly number[] }
  | { readonly author: string; readonly deleted?: boolean }
  | { readonly deleted: true }
) & {
  /** An earlier answer's `asOf`. Messages that were begun or typed into since then are left. */
  readonly version?: number;
};

export interface MessageErasure {
  /** How many of the chosen messages are erased. */
  readonly erased: number;
  /** How many more the account can erase. */
  readonly erasable: number;
  /** How many only an owner can. */
  readonly forOwners: number;
  /** The version at which it counted. A host of 0.6.0 gives neither this nor the next. */
  readonly asOf?: number;
  /** How many were left, since they were typed into after the choice's `version`. */
  readonly changed?: number;
  /** What each would do while any are erasable, and how far it has come afterwards. */
  readonly domains: Readonly<Record<string, ErasureState>>;
}

export type ExportFormat = "markdown" | "html" | "zip" | "history";

interface AddedFile {
  readonly span: { readonly attributes: Record<string, string> };
}

export class HttpError extends Error {
  /** `status` is 0 when no node answered. */
  constructor(
    readonly status: number,
    message: string,
    /** How long the server asks to be left alone. */
    readonly retryAfterMs = 0,
  ) {
    super(message);
  }
}

/** The random part of a token. */
export function newSecret(): string {
  const bytes = crypto.getRandomValues(new Uint8Array(SECRET_BYTES));
  return btoa(String.fromCharCode(...bytes))
    .replaceAll("+", "-")
    .replaceAll("/", "_");
}

/** Posts a file in place of `fetch`, and calls `moved` whenever some of it has gone. */
export type Sender = (
  url: URL,
  headers: Headers,
  signal: AbortSignal,
  moved: () => void,
) => Promise<Response>;

interface Call {
  readonly method?: string;
  readonly query?: Readonly<Record<string, string | number | boolean | undefined>>;
  readonly body?: object;
  readonly accept?: string;
  /** For a body that is no JSON. */
  readonly send?: Sender;
  /** Hears how much of the answer has come. */
  readonly progress?: (bytes: number) => void;
  /** Makes a write apply once, however many nodes are sent it. */
  readonly idempotencyKey?: string;
  /** The status that a repeat gets, when the first answer was lost. */
  readonly alsoFine?: number;
  /** For a body that comes without its length. */
  readonly isWhole?: (body: Blob) => Promise<boolean>;
}

/** The calls of the HTTP API that an interactive client needs beside its socket. */
export class HttpApi {
  constructor(
    private readonly nodes: () => readonly string[],
    private readonly token?: string,
  ) {}

  signIn(name: string, password: string): Promise<Credentials> {
    return this.json("sign-in", { method: "POST", body: { name, password, secret: newSecret() } });
  }

  /** Send the browser to `url`, and keep `flow` until it is back at `origin`. */
  startSignOn(origin: string, afresh = false): Promise<{ url: string; flow: string }> {
    return this.json("sign-on/start", { method: "POST", body: { origin, afresh } });
  }

  finishSignOn(origin: string, flow: string, query: string): Promise<Credentials> {
    return this.json("sign-on/finish", { method: "POST", body: { origin, flow, query } });
  }

  /** Succeeds once the token is no longer valid, even if it was ended before. */
  async signOut(): Promise<void> {
    await this.call("sign-out", { method: "POST", alsoFine: 401 });
  }

  /** Ends the account's other sign-ins and tokens. */
  async changePassword(current: string, replacement: string): Promise<void> {
    await this.call("password", { method: "POST", body: { current, replacement } });
  }

  server(): Promise<ServerInfo> {
    return this.json("server");
  }

  /** The latest conversations. A search's pages may be short or empty, so this reads on. */
  async inbox({ limit, ...filter }: InboxQuery, wanted = () => true): Promise<InboxPage> {
    const entries = new Map<string, InboxEntry>();
    let partial = false;
    let after: string | undefined;
    do {
      const query = { ...filter, after, limit: Math.min(limit - entries.size, INBOX_PAGE_ENTRIES) };
      const page = await this.json<InboxPage>("conversations", { query });
      for (const entry of page.conversations) entries.set(entry.id, entry);
      partial ||= page.partial === true;
      after = page.next ?? undefined;
    } while (after && entries.size < limit && wanted());
    return { conversations: [...entries.values()], next: after, partial };
  }

  /** A conversation's entry in the inbox, archived or not. */
  entry(conversation: string): Promise<InboxEntry> {
    return this.json(`conversations/${conversation}/entry`);
  }

  /** A conversation's entry, however far down the inbox it is, unless all of it has been read. */
  async unreadEntry(conversation: string): Promise<InboxEntry | undefined> {
    let after: string | undefined;
    do {
      const query = { unread: true, after, limit: INBOX_PAGE_ENTRIES };
      const page = await this.json<InboxPage>("conversations", { query });
      const entry = page.conversations.find(({ id }) => id === conversation);
      if (entry) return entry;
      after = page.next ?? undefined;
    } while (after);
    return undefined;
  }

  async markRead(conversation: string, version: number): Promise<void> {
    await this.call(`conversations/${conversation}/read`, { method: "PUT", body: { version } });
  }

  attention(conversation: string): Promise<Attention> {
    return this.json(`conversations/${conversation}/attention`);
  }

  /** `version` is the last that archiving covers. */
  async choose(conversation: string, choices: Choices, version?: number): Promise<void> {
    const body = { ...choices, version };
    await this.call(`conversations/${conversation}/attention`, { method: "PATCH", body });
  }

  /** Puts an open conversation into the account's inbox, or takes it out. */
  async join(conversation: string, joined = true): Promise<void> {
    await this.call(`conversations/${conversation}/joined`, { method: joined ? "PUT" : "DELETE" });
  }

  /** The groups of the account's domain that it may add to a conversation. */
  async groups(): Promise<readonly PublishedGroup[]> {
    return (await this.json<{ groups: PublishedGroup[] }>("groups")).groups;
  }

  /** What a browser subscribes to Web Push with, unless the server sends none. */
  async pushKey(): Promise<string | undefined> {
    return (await this.json<{ key?: string }>("push")).key;
  }

  /** Has the account's mentions pushed there, for as long as this token lasts. */
  async subscribe({ endpoint, keys }: { endpoint?: string; keys?: object }): Promise<void> {
    await this.call("push", { method: "PUT", body: { endpoint, keys } });
  }

  async unsubscribe(): Promise<void> {
    await this.call("push", { method: "DELETE" });
  }

  async lookUp(address: string): Promise<AddressStatus> {
    return (await this.json<{ status: AddressStatus }>(`addresses/${encodeURIComponent(address)}`))
      .status;
  }

  people(q: string): Promise<Completions> {
    return this.json("people", { query: { q } });
  }

  group(id: string): Promise<Group> {
    return this.json(`groups/${encodeURIComponent(id)}`);
  }

  /** By address. Other domains' are the host's word. */
  async names(conversation: string): Promise<Record<string, string>> {
    return (await this.namesSoFar(conversation)).names;
  }

  /** Unless they are `complete`, asking again may bring more. */
  namesSoFar(conversation: string): Promise<{ names: Record<string, string>; complete?: boolean }> {
    return this.json(`conversations/${conversation}/names`);
  }

  /** The addresses and domains whose invitations the account declines. */
  async blocked(): Promise<string[]> {
    return (await this.json<{ blocked: string[] }>("blocks")).blocked;
  }

  async setBlocked(target: string, blocked: boolean): Promise<void> {
    await this.call(`blocks/${encodeURIComponent(target)}`, { method: blocked ? "PUT" : "DELETE" });
  }

  profile(): Promise<Profile> {
    return this.json("profile");
  }

  async rename(name: string): Promise<void> {
    await this.call("profile", { method: "PUT", body: { name } });
  }

  participants(conversation: string): Promise<ParticipantList> {
    return this.json(`conversations/${conversation}/participants`);
  }

  /** Does not wait for the host: the server drops the conversation at once, and tells it later. */
  async leave(conversation: string, me: string, idempotencyKey = newSecret()): Promise<void> {
    const path = `conversations/${conversation}/participants/${encodeURIComponent(me)}`;
    await this.call(path, {
      method: "DELETE",
      query: { wait: 0 },
      idempotencyKey,
      alsoFine: 404,
    });
  }

  /** Only an owner may. Returns false if the host has yet to answer. */
  async shareHistory(
    conversation: string,
    shareHistory: boolean,
    idempotencyKey = newSecret(),
  ): Promise<boolean> {
    const call = { method: "PATCH", body: { shareHistory }, idempotencyKey };
    return (await this.call(`conversations/${conversation}`, call)).status === 200;
  }

  /** An empty value removes its key. Returns whether that is saved, and not only held. */
  async setAttributes(
    conversation: string,
    attributes: Readonly<Record<string, string>>,
    idempotencyKey = newSecret(),
  ): Promise<boolean> {
    const call = { method: "PATCH", body: { attributes }, idempotencyKey };
    return (await this.call(`conversations/${conversation}`, call)).status === 200;
  }

  /** The document at a version, for `LocalDocument.load`. */
  async content(conversation: string, version: number): Promise<Uint8Array> {
    const call = { query: { version }, accept: "application/x-protobuf" };
    const response = await this.call(`conversations/${conversation}`, call);
    return new Uint8Array(await response.arrayBuffer());
  }

  /** The first version that the account may read. Earlier ones answer 403. */
  async firstVersion(conversation: string): Promise<number> {
    return (await this.participants(conversation)).history?.from ?? 0;
  }

  async changes(conversation: string, after: number, limit: number): Promise<ChangesPage> {
    const response = await this.call(`conversations/${conversation}/changes`, {
      query: { after, limit },
      accept: "application/x-protobuf",
    });
    const update = fromBinary(UpdateSchema, new Uint8Array(await response.arrayBuffer()));
    // A node of 0.1.0 does not say.
    const more = update.changes.length > 0 && response.headers.get("Lattice-More") !== "false";
    const hash = Array.from(update.hash, (byte) => byte.toString(16).padStart(2, "0")).join("");
    return { changes: update.changes.map(decodeChange), hash, more };
  }

  async export(conversation: string, format: ExportFormat): Promise<Blob> {
    const path = `conversations/${conversation}/export`;
    // The other formats come with their length, which `fetch` checks.
    const isWhole = format === "history" ? isWholeHistory : undefined;
    return (await this.call(path, { query: { format }, accept: "*/*", isWhole })).blob();
  }

  /** Returns the file's digest. Without a `send` that reports progress, it has 15 s. */
  async addFile(conversation: string, name: string, body: Blob, send?: Sender): Promise<string> {
    return (await this.addNamedFile(conversation, name, body, send)).digest;
  }

  /** As `addFile`, and also gives the type that the server makes of the name. */
  async addNamedFile(
    conversation: string,
    name: string,
    body: Blob,
    send: Sender = (url, headers, signal) => fetch(url, { method: "POST", headers, body, signal }),
  ): Promise<FileInfo> {
    const path = `conversations/${conversation}/files`;
    const { span } = await this.json<AddedFile>(path, { query: { name }, send });
    const file = fileOf(attributesOf(span.attributes));
    if (!file) throw new Error("The server's answer names no file.");
    return file;
  }

  async file(
    conversation: string,
    digest: string,
    progress?: (bytes: number) => void,
  ): Promise<Blob> {
    const path = `conversations/${conversation}/files/${digest}`;
    return (
      await this.call(path, { query: { wait: FILE_WAIT_S }, accept: "*/*", progress })
    ).blob();
  }

  /** For a conversation that is not open. The message may be left held. */
  async post(
    conversation: string,
    parent: number,
    content: readonly Span[],
    idempotencyKey = newSecret(),
  ): Promise<void> {
    const spans = content.map((it) => ({ ...it, attributes: Object.fromEntries(it.attributes) }));
    await this.call(`conversations/${conversation}/messages`, {
      method: "POST",
      body: { parent, spans },
      idempotencyKey,
    });
  }

  /**
   * Returns the id of a new conversation with this one's present text, and these people. With a
   * `name` from `Client.newName`, it does not wait for a recovery. The `inherited` get no more
   * access than they will have here, once the changes that the server holds are saved.
   */
  async successor(
    origin: string,
    participants: readonly { address: string; role: Role }[] | undefined,
    idempotencyKey = newSecret(),
    name?: string,
    inherited?: readonly string[],
    without?: readonly string[],
  ): Promise<string> {
    const call = {
      method: "POST",
      body: { participants, name, inherited, without },
      idempotencyKey,
    };
    return (await this.json<{ conversation: string }>(`conversations/${origin}/successor`, call))
      .conversation;
  }

  /** For an owner: how each domain stands, before the conversation is erased or after. */
  erasure(conversation: string): Promise<Erasure> {
    return this.json(`conversations/${conversation}/erasure`);
  }

  /** For an owner: erases the conversation at every member. It cannot be undone. With a `successor`, only if that has all of it. */
  erase(conversation: string, successor?: string): Promise<Erasure> {
    const call = { method: "POST", body: { confirm: conversation, successor } };
    return this.json(`conversations/${conversation}/erasure`, call);
  }

  /** What erasing these messages would do, or how each domain stands after it. */
  messageErasure(conversation: string, choice: MessageChoice): Promise<MessageErasure> {
    const query = new URLSearchParams();
    if ("messages" in choice) query.set("messages", choice.messages.join());
    if ("author" in choice) query.set("author", choice.author);
    if ("deleted" in choice && choice.deleted) query.set("deleted", "1");
    if (choice.version !== undefined) query.set("version", String(choice.version));
    return this.json(`conversations/${conversation}/erasure/messages?${query.toString()}`);
  }

  /** Erases messages, with their earlier wordings and files, at every member. It cannot be undone. */
  eraseMessages(conversation: string, choice: MessageChoice): Promise<MessageErasure> {
    const call = { method: "POST", body: { confirm: conversation, ...choice } };
    return this.json(`conversations/${conversation}/erasure/messages`, call);
  }

  /** When that version was made, and whether any followed it. Nothing if it has another hash. */
  async findOrigin({
    conversation,
    version,
    hash,
  }: Origin): Promise<{ timeMs: number; hasChanged: boolean } | undefined> {
    const page = await this.changes(conversation, version - 1, 1);
    const [change] = page.changes;
    return change && page.hash === hash
      ? { timeMs: change.timeMs, hasChanged: page.more }
      : undefined;
  }

  /** `after` is the `next` of the page before. */
  held(after?: string): Promise<HeldPage> {
    return this.json("held", { query: { after } });
  }

  async refused(): Promise<RefusedText[]> {
    return (await this.refusedPage()).refused;
  }

  refusedPage(): Promise<RefusedPage> {
    return this.json("refused");
  }

  async discardRefused(id: string): Promise<void> {
    await this.call(`refused/${encodeURIComponent(id)}`, { method: "DELETE" });
  }

  async tokens(): Promise<TokenInfo[]> {
    return (await this.json<{ tokens: TokenInfo[] }>("tokens")).tokens;
  }

  /** A repeat with the same secret makes no second token. */
  async issueToken(label: string, secret = newSecret(), limits: TokenLimits = {}): Promise<string> {
    return (
      await this.json<{ token: string }>("tokens", {
        method: "POST",
        body: { label, secret, ...limits },
      })
    ).token;
  }

  async revokeToken(id: string): Promise<void> {
    await this.call(`tokens/${encodeURIComponent(id)}`, { method: "DELETE", alsoFine: 404 });
  }

  private async json<Result>(path: string, call?: Call): Promise<Result> {
    return (await (await this.call(path, call)).json()) as Result;
  }

  /** Goes on to the next node when one is down or not ready. */
  private async call(path: string, call: Call = {}): Promise<Response> {
    let error = new HttpError(0, "Your server cannot be reached.");
    let unavailable = 0;
    for (const node of this.nodes()) {
      const response = await this.fetchFrom(node, path, call).catch(() => undefined);
      if (response && (response.ok || response.status === call.alsoFine)) return response;
      if (response) error = await errorOf(response);
      if (response && !TRY_ANOTHER_NODE.includes(response.status)) break;
      if (response?.status === 503 && ++unavailable === MOST_UNAVAILABLE) break;
    }
    throw error;
  }

  /** Reads the whole body, so that a node which is lost in the middle of it is left too. */
  private async fetchFrom(node: string, path: string, call: Call): Promise<Response> {
    const url = new URL(`/v1/${path}`, node);
    for (const [key, value] of Object.entries(call.query ?? {})) {
      if (value !== undefined) url.searchParams.set(key, String(value));
    }
    const headers = new Headers({ Accept: call.accept ?? "application/json" });
    if (this.token) headers.set("Authorization", `Bearer ${this.token}`);
    if (call.body) headers.set("Content-Type", "application/json");
    if (call.idempotencyKey) headers.set("Idempotency-Key", call.idempotencyKey);
    const abort = new AbortController();
    const [inUse] = this.nodes();
    let [heardMs, allowedMs] = [performance.now(), ANSWER_TIMEOUT_MS];
    // The socket's heartbeats find a dead node long before a request would time out.
    const timer = setInterval(() => {
      const abandoned = node === inUse && this.nodes()[0] !== inUse;
      if (performance.now() - heardMs >= (abandoned ? CHECK_MS : allowedMs)) abort.abort();
    }, CHECK_MS);
    const heard = () => ([heardMs, allowedMs] = [performance.now(), BODY_PAUSE_MS]);
    try {
      const body = call.body && JSON.stringify(call.body);
      const response = await (call.send?.(url, headers, abort.signal, heard) ??
        fetch(url, { method: call.method, headers, body, signal: abort.signal }));
      heard();
      let bytes = 0;
      const progress = new TransformStream<Uint8Array, Uint8Array>({
        transform(chunk, controller) {
          heard();
          call.progress?.((bytes += chunk.length));
          controller.enqueue(chunk);
        },
      });
      const whole = await new Response(response.body?.pipeThrough(progress)).blob();
      if (response.ok && (await call.isWhole?.(whole)) === false)
        return Response.json({ message: "The download was cut short." }, { status: 502 });
      return new Response(whole.size > 0 ? whole : null, response);
    } finally {
      clearInterval(timer);
    }
  }
}

async function errorOf(response: Response): Promise<HttpError> {
  const body = (await response.json().catch(() => ({}))) as { message?: string };
  const message = body.message ?? `Your server answered with status ${response.status}.`;
  const retryAfterMs = 1000 * (Number(response.headers.get("Retry-After")) || 0);
  return new HttpError(response.status, message, retryAfterMs);
}
