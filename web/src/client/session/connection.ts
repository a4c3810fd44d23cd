import { create, fromBinary, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import { NEWEST_LEVEL } from "../document/local-document";
import * as wire from "../generated/lattice/client_pb";
import { Patience, SMALL_FRAME_BYTES } from "./patience";
import { Watchdog } from "./watchdog";

const PROTOCOL = 1;
const WELCOME_TIMEOUT_MS = 4000;
const MAX_DIAL_PATIENCE = 8;
const SMALL_FRAME_MESSAGES = 32;
const SLOWEST_BYTES_PER_MS = 1;
const FIRST_RETRY_MS = 250;
const MAX_RETRY_MS = 4000;
/** A socket that is dropped sooner after its welcome has not shown that the way to the node works. */
const STABLE_MS = 1000;
/** So many of those in a row may just be nodes that are restarting. */
const EXCUSED_DROPS = 2;
const LONG_IDLE_MS = 50_000;
const SHORTEST_SPREAD_MS = 500;
const LEAST_QUEUE_MS = 4000;
const IDLE_PER_PATIENCE = 3;
/** A client that has heard nothing for longer was away itself, and is in no crowd. */
const BRIEF_ABSENCE_MS = 30_000;
const CATCH_UP_PER_CROWD = 4;
/** A frame is sent once its deltas reach this size. */
const FRAME_BYTES = 64 << 10;
/** What a node keeps while it checks the token, counting a little more for each message. */
const EARLY_BYTES = 1 << 20;
const EARLY_BYTES_PER_MESSAGE = 64;

export type Outgoing = NonNullable<MessageInitShape<typeof wire.ClientMessageSchema>["kind"]>;
export type Incoming = wire.ServerMessage["kind"];

/** What the library needs of a WebSocket. The browser's fits, and so does the `ws` package's. */
export interface Socket {
  binaryType: string;
  addEventListener(type: "open" | "close" | "error", listener: () => void): void;
  addEventListener(type: "message", listener: (event: { data: unknown }) => void): void;
  send(data: Uint8Array<ArrayBuffer>): void;
  close(): void;
}

export interface Endpoint {
  /** The base URLs of some of the domain's nodes. The server names the rest. */
  readonly nodes: readonly string[];
  readonly token: string;
  readonly inboxNews?: boolean;
  readonly openSocket: (url: string) => Socket;
  /**
   * Whether a node answers a plain request. With it, sockets are not dialled through an outage:
   * Firefox delays each one that follows a failure, by up to a minute.
   */
  readonly answers?: (node: string) => Promise<boolean>;
}

export type ConnectionState = "connecting" | "connected" | "unauthorized" | "closed";

export interface ConnectionListener {
  /** A new socket is open. What was sent on earlier ones may be lost. */
  opened(): void;
  received(message: Incoming): void;
  stateChanged(): void;
  /** Whether a snapshot is on its way. */
  isLoading(): boolean;
  /** Whether every Open has been answered. */
  isAnswered(): boolean;
}

/**
 * A WebSocket to one node of the domain, which moves to the next node whenever it fails. While the
 * node is overdue, a spare is opened to the next, and whichever is heard from first is kept. A
 * node that asks for a move is used until the spare opens. A crowded node invites the client to keep
 * a standby: an idle socket to a sibling, which then takes the place of a new one.
 */
export class Connection {
  state: ConnectionState = "connecting";
  /** The node in use comes first. */
  nodes: readonly string[];
  /** See `Client.catchUpMs`. */
  catchUpMs = 0;
  /** See `Client.resumesNews`. */
  resumesNews = false;
  private newsMark: Uint8Array | undefined;
  /** By the wall clock, since no other goes on while the device sleeps. */
  private heardMs = 0;
  private socket: Socket | undefined;
  private probe: Promise<boolean> | undefined;
  private spare: Socket | undefined;
  /** The spare's place in `nodes`. */
  private spareIndex = 0;
  /** Whether the node asked for the spare. */
  private moving = false;
  private standby: { readonly socket: Socket; readonly node: string; open: boolean } | undefined;
  /** Of the node that last welcomed it. */
  private nodeNumber = 0;
  private readonly watchdog = new Watchdog(
    () => this.doubt(),
    () => this.standby?.open === true,
    () => this.patience.factor,
  );
  /** When the user last typed, or was shown a change. */
  private activeAt = performance.now();
  /** Waiting only to let busier clients reconnect first. */
  private givingWay = false;
  /** A failed node's clients queue at the next, the idle last. To leave is to join another end. */
  private queueMs = 0;
  private open = false;
  private failures = 0;
  private silenceMs = WELCOME_TIMEOUT_MS;
  private promisedMs = 0;
  private readonly patience = new Patience();
  private welcomedAt = 0;
  /** How many sockets in a row were dropped just after their welcome. */
  private drops = 0;
  /** How many sockets in a row did not open in time. */
  private slowDials = 0;
  /** Until then a slow link may still be carrying large frames, and an answer waits behind them. */
  private uploadingUntil = 0;
  private timer: ReturnType<typeof setTimeout> | undefined;
  private queue: Outgoing[] = [];
  private queuedBytes = 0;
  private earlyBytes = 0;
  /** Frames that must wait for the welcome. */
  private heldBack: Uint8Array<ArrayBuffer>[] = [];

  constructor(
    private readonly endpoint: Endpoint,
    private readonly listener: ConnectionListener,
  ) {
    this.nodes = endpoint.nodes;
    this.connect();
  }

  /** Dropped while there is no socket. Messages of one task share a frame. */
  send(message: Outgoing): void {
    if (message.case === "submit" || message.case === "open") this.hurry();
    if (!this.open) return;
    const bytes = message.case === "submit" ? (message.value.delta?.length ?? 0) : 0;
    // The welcome has to come in time, so Hello does not wait for a large frame.
    const isLarge =
      this.queuedBytes + bytes > SMALL_FRAME_BYTES || this.queue.length >= SMALL_FRAME_MESSAGES;
    if (isLarge && this.queue[0]?.case === "hello") this.flush();
    if (this.queue.push(message) === 1) queueMicrotask(() => this.flush());
    this.queuedBytes += bytes;
    if (this.queuedBytes >= FRAME_BYTES) this.flush();
  }

  /** See `Client.setDozing`. */
  setDozing(value: boolean): void {
    if (value === this.watchdog.isDozing) return;
    this.watchdog.isDozing = value;
    this.send({ case: "dozing", value });
    // The node answers at once, unless it has failed meanwhile.
    if (!value && this.state === "connected" && this.promisedMs > this.silenceMs)
      this.watchdog.submitted();
  }

  /** Cuts a wait short, as when the device is back online. */
  retryNow(): void {
    if (this.state === "connecting" && !this.socket) this.reconnect();
  }

  close(): void {
    this.flush();
    this.drop("closed");
  }

  private hurry(): void {
    if (this.state === "connected" || this.givingWay) this.activeAt = performance.now();
    // Not at once: a standby would be told everything in the middle of the caller's change.
    if (this.givingWay) this.after(0, () => this.reconnect());
    this.givingWay = false;
  }

  private reconnect(): void {
    if (this.standby?.open) {
      const { socket, node } = this.standby;
      this.standby = undefined;
      this.rotate(this.nodes.indexOf(node));
      this.connect(socket);
      this.greet();
      return;
    }
    const { answers } = this.endpoint;
    const [node] = this.nodes;
    if (!answers || !node || this.failures < this.nodes.length) {
      this.connect();
      return;
    }
    this.after(WELCOME_TIMEOUT_MS + this.queueMs, () => this.fail());
    const probe = answers(node);
    this.probe = probe;
    void probe.then((answered) => {
      // On a slow link every answer comes after its turn has passed.
      if (answered && this.state === "connecting" && !this.socket) {
        this.rotate(this.nodes.indexOf(node));
        this.connect();
      } else if (this.probe === probe) {
        this.fail();
      }
    });
  }

  private connect(socket = this.dial(this.nodes[0])): void {
    this.dropStandby();
    this.socket = socket;
    this.probe = undefined;
    this.givingWay = false;
    this.silenceMs = WELCOME_TIMEOUT_MS + this.queueMs;
    this.promisedMs = 0;
    this.awaitFrame();
  }

  private dial(node: string | undefined): Socket {
    const url = new URL("/v1/socket", node).href.replace(/^http/, "ws");
    const socket = this.endpoint.openSocket(url);
    socket.binaryType = "arraybuffer";
    socket.addEventListener("open", () => {
      if (this.spare === socket && !this.moving) this.patience.grow();
      if (this.spare === socket) this.fail();
      if (this.socket === socket) this.greet();
      if (this.standby?.socket !== socket) return;
      this.standby.open = true;
      const value = { token: this.endpoint.token, node: this.nodeNumber };
      socket.send(encode([{ case: "standby", value }]));
    });
    socket.addEventListener("message", ({ data }) => {
      if (!(data instanceof ArrayBuffer)) return;
      if (this.socket === socket) this.receive(data);
      else if (this.standby?.socket === socket && decode(data).moveTo) this.moveToStandby();
    });
    for (const type of ["close", "error"] as const) {
      socket.addEventListener(type, () => {
        if (this.spare === socket && this.moving) this.spare = undefined;
        if (this.spare === socket) this.dialSpare(this.spareIndex + 1);
        if (this.standby?.socket === socket) this.standby = undefined;
        if (this.socket === socket) this.fail(true);
      });
    }
    return socket;
  }

  private greet(): void {
    this.open = true;
    this.slowDials = 0;
    this.patience.opened();
    if (this.patience.factor > 1) this.awaitFrame();
    const { token, inboxNews } = this.endpoint;
    this.send({
      case: "hello",
      value: { protocol: PROTOCOL, token, inboxNews, newsMark: this.newsMark, level: NEWEST_LEVEL },
    });
    if (this.watchdog.isDozing) this.send({ case: "dozing", value: true });
    this.listener.opened();
  }

  private receive(data: ArrayBuffer): void {
    const { socket } = this;
    const { messages, nextMs, moveTo, standbyAt, nodes } = decode(data);
    if (!this.moving) this.takeSpare()?.close();
    this.patience.heard(data.byteLength, this.promisedMs, this.listener.isAnswered());
    this.watchdog.heard(nextMs);
    this.promisedMs = nextMs;
    for (const { kind } of messages) {
      if (kind.case === "welcome") this.welcome(kind.value);
      if (kind.case === "held" || kind.case === "saved")
        this.watchdog.gatherMs = kind.value.gatherMs;
      if (kind.case === "newsMark") this.newsMark = kind.value.slice();
      if (kind.case === "update") this.activeAt = performance.now();
      this.listener.received(kind);
      if (kind.case === "goodbye") this.goodbye(kind.value);
      if (this.socket !== socket) return;
    }
    if (this.state === "connected") this.heardMs = Date.now();
    this.awaitFrame();
    if (nodes.length > 0 && !this.spare) this.learn(nodes);
    if (!this.standby && this.nodes.indexOf(standbyAt) > 0) {
      this.standby = { socket: this.dial(standbyAt), node: standbyAt, open: false };
    }
    if (this.standby?.open && this.standby.node === moveTo) {
      this.moveToStandby();
    } else if (!this.spare && this.nodes.indexOf(moveTo) > 0) {
      this.dialSpare(this.nodes.indexOf(moveTo), true);
    }
  }

  private moveToStandby(): void {
    if (this.state === "connected") this.queueMs = LEAST_QUEUE_MS;
    this.drop("connecting");
    if (this.state === "connecting") this.reconnect();
  }

  private dropStandby(): void {
    const { standby } = this;
    this.standby = undefined;
    standby?.socket.close();
  }

  private rotate(first: number): void {
    this.nodes = [...this.nodes.slice(first), ...this.nodes.slice(0, first)];
  }

  /** A crowded or late node promises little, and is not given up for being a little later still. */
  private awaitFrame(): void {
    const rounds = Math.floor(this.slowDials / this.nodes.length);
    const patience = this.open ? this.patience.factor : Math.min(2 ** rounds, MAX_DIAL_PATIENCE);
    this.after(Math.max(this.silenceMs, 2 * this.promisedMs) * patience, () => {
      if (this.open) this.patience.grow();
      else this.slowDials++;
      this.fail();
    });
  }

  private doubt(): void {
    if (this.state === "connected" && !this.listener.isLoading()) this.dialSpare(1);
  }

  private dialSpare(index: number, moving = false): void {
    this.takeSpare()?.close();
    this.moving = moving;
    this.spareIndex = index;
    this.spare = index < this.nodes.length ? this.dial(this.nodes[index]) : undefined;
  }

  private takeSpare(): Socket | undefined {
    const { spare } = this;
    this.spare = undefined;
    return spare;
  }

  private idleMs(): number {
    return Math.min(performance.now() - this.activeAt, LONG_IDLE_MS);
  }

  private welcome({ nodes, node, silenceMs, answerMs, resumesNews }: wire.Welcome): void {
    this.resumesNews = resumesNews;
    const isInCrowd = Math.abs(Date.now() - this.heardMs) < BRIEF_ABSENCE_MS;
    this.catchUpMs = isInCrowd ? Math.random() * CATCH_UP_PER_CROWD * this.watchdog.crowdMs : 0;
    this.nodeNumber = node;
    this.watchdog.answerMs = answerMs;
    this.watchdog.gatherMs = 0;
    this.learn(nodes);
    this.silenceMs = silenceMs;
    this.failures = 0;
    this.welcomedAt = performance.now();
    this.state = "connected";
    for (const frame of this.heldBack.splice(0)) this.socket?.send(frame);
    this.listener.stateChanged();
  }

  /** The server's order spreads a failed node's clients. Those that it no longer lists go last. */
  private learn(urls: readonly string[]): void {
    const [inUse = ""] = this.nodes;
    // The token must not leave TLS because a server names a plain address.
    const isSecure = (url: string) => /^https:/i.test(url);
    const listed = urls.filter((url) => isSecure(url) || !isSecure(inUse));
    const next = listed.slice(listed.indexOf(inUse) + 1);
    const given = this.nodes.filter((url) => this.endpoint.nodes.includes(url));
    const order = listed.includes(inUse) ? [next, listed, given] : [this.nodes, listed];
    this.nodes = [...new Set([inUse, ...order.flat()])];
  }

  private goodbye({ cause }: wire.Goodbye): void {
    if (cause === wire.Goodbye_Cause.UNAUTHORIZED) {
      this.drop("unauthorized");
      return;
    }
    // Another node would say the same, so there is no hurry.
    if (cause === wire.Goodbye_Cause.BAD_REQUEST) this.failures = 4 * this.nodes.length;
    this.fail(true);
  }

  /**
   * Tries each other node at once, and only then backs off. But a node that drops one client
   * may have dropped them all, so those that have been idle longest go later, and the
   * more so in a large crowd that few nodes share.
   */
  private fail(dropped = false): void {
    this.rotate(this.spare ? this.spareIndex : 1);
    if (this.state === "connected") {
      this.drops = dropped && performance.now() - this.welcomedAt < STABLE_MS ? this.drops + 1 : 0;
      this.queueMs = dropped || this.spare ? LEAST_QUEUE_MS + this.idleMs() / IDLE_PER_PATIENCE : 0;
    }
    const failedRounds = Math.floor(++this.failures / this.nodes.length);
    const rounds = Math.max(
      failedRounds,
      this.state === "connected" ? this.drops - EXCUSED_DROPS : 0,
    );
    const givingWay = dropped && rounds === 0 && this.state === "connected";
    const eachNodesMs = this.watchdog.crowdMs / Math.max(2, this.nodes.length - 1);
    const spreadMs = SHORTEST_SPREAD_MS + eachNodesMs / 2;
    const turnMs = givingWay ? Math.floor((spreadMs * this.idleMs()) / LONG_IDLE_MS) : 0;
    const waitMs =
      rounds === 0 ? turnMs : Math.min(MAX_RETRY_MS, FIRST_RETRY_MS * 2 ** (rounds - 1));
    const spare = this.takeSpare();
    this.drop("connecting");
    if (this.state !== "connecting") {
      spare?.close();
    } else if (spare) {
      this.connect(spare);
    } else {
      this.givingWay = givingWay;
      this.after((waitMs * (1 + Math.random())) / 2, () => this.reconnect());
    }
  }

  private drop(state: ConnectionState): void {
    const { socket } = this;
    clearTimeout(this.timer);
    this.watchdog.stop();
    this.takeSpare()?.close();
    if (state !== "connecting") this.dropStandby();
    this.socket = undefined;
    this.probe = undefined;
    this.givingWay = false;
    this.open = false;
    this.queue = [];
    this.queuedBytes = 0;
    this.earlyBytes = 0;
    this.uploadingUntil = 0;
    this.heldBack = [];
    socket?.close();
    this.state = state;
    this.listener.stateChanged();
  }

  private flush(): void {
    if (this.queue.length === 0) return;
    // A promise as long as the silence means that no other node would answer sooner.
    const hasChoice = this.state === "connected" && this.promisedMs < this.silenceMs;
    const bytes = encode(this.queue);
    const now = performance.now();
    if (bytes.length > SMALL_FRAME_BYTES)
      this.uploadingUntil =
        Math.max(now, this.uploadingUntil) + bytes.length / SLOWEST_BYTES_PER_MS;
    if (this.queuedBytes > 0 && hasChoice && now >= this.uploadingUntil) this.watchdog.submitted();
    this.earlyBytes += bytes.length + EARLY_BYTES_PER_MESSAGE * this.queue.length;
    this.queue = [];
    this.queuedBytes = 0;
    if (this.state !== "connected" && this.earlyBytes > EARLY_BYTES) this.heldBack.push(bytes);
    else this.socket?.send(bytes);
  }

  private after(delayMs: number, action: () => void): void {
    clearTimeout(this.timer);
    this.timer = setTimeout(action, delayMs);
  }
}

function encode(kinds: readonly Outgoing[]): Uint8Array<ArrayBuffer> {
  const frame = create(wire.ClientFrameSchema, { messages: kinds.map((kind) => ({ kind })) });
  return toBinary(wire.ClientFrameSchema, frame);
}

function decode(data: ArrayBuffer): wire.ServerFrame {
  return fromBinary(wire.ServerFrameSchema, new Uint8Array(data));
}
