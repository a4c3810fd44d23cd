import { create, fromBinary, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import * as wire from "../generated/lattice/client_pb";

const PROTOCOL = 1;
const WELCOME_TIMEOUT_MS = 4000;
const MAX_PATIENCE = 64;
const FIRST_RETRY_MS = 250;
const MAX_RETRY_MS = 4000;
/** A frame is sent once its deltas reach this size. */
const FRAME_BYTES = 256 << 10;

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
  readonly openSocket: (url: string) => Socket;
}

export type ConnectionState = "connecting" | "connected" | "unauthorized" | "closed";

export interface ConnectionListener {
  /** A new socket is open. What was sent on earlier ones may be lost. */
  opened(): void;
  received(message: Incoming): void;
  stateChanged(): void;
  /** Whether a snapshot is on its way. */
  isLoading(): boolean;
}

/** A WebSocket to one node of the domain, which moves to the next node whenever it fails. */
export class Connection {
  state: ConnectionState = "connecting";
  /** The node in use comes first. */
  nodes: readonly string[];
  private socket: Socket | undefined;
  private open = false;
  private failures = 0;
  private silenceMs = WELCOME_TIMEOUT_MS;
  /** A browser cannot see a frame arriving, so a large one looks like silence. This allows for it. */
  private patience = 1;
  private timer: ReturnType<typeof setTimeout> | undefined;
  private queue: Outgoing[] = [];
  private queuedBytes = 0;

  constructor(
    private readonly endpoint: Endpoint,
    private readonly listener: ConnectionListener,
  ) {
    this.nodes = endpoint.nodes;
    this.connect();
  }

  /** Dropped while there is no socket. Messages of one task share a frame. */
  send(message: Outgoing): void {
    if (!this.open) return;
    if (this.queue.push(message) === 1) queueMicrotask(() => this.flush());
    if (message.case === "submit") this.queuedBytes += message.value.delta?.length ?? 0;
    if (this.queuedBytes >= FRAME_BYTES) this.flush();
  }

  /** Cuts a wait short, as when the device is back online. */
  retryNow(): void {
    if (this.state === "connecting" && !this.socket) this.connect();
  }

  close(): void {
    this.flush();
    this.drop("closed");
  }

  private connect(): void {
    const url = new URL("/v1/socket", this.nodes[0]).href.replace(/^http/, "ws");
    const socket = this.endpoint.openSocket(url);
    this.socket = socket;
    socket.binaryType = "arraybuffer";
    socket.addEventListener("open", () => {
      if (this.socket !== socket) return;
      this.open = true;
      this.send({ case: "hello", value: { protocol: PROTOCOL, token: this.endpoint.token } });
      this.listener.opened();
    });
    socket.addEventListener("message", ({ data }) => {
      if (this.socket === socket && data instanceof ArrayBuffer) this.receive(data);
    });
    for (const type of ["close", "error"] as const) {
      socket.addEventListener(type, () => {
        if (this.socket === socket) this.fail();
      });
    }
    this.silenceMs = WELCOME_TIMEOUT_MS;
    this.awaitFrame();
  }

  private receive(data: ArrayBuffer): void {
    const { messages } = fromBinary(wire.ServerFrameSchema, new Uint8Array(data));
    for (const { kind } of messages) {
      if (kind.case === "welcome") this.welcome(kind.value);
      this.listener.received(kind);
      if (kind.case === "goodbye") this.goodbye(kind.value);
      if (!this.socket) return;
    }
    if (!this.listener.isLoading()) this.patience = 1;
    this.awaitFrame();
  }

  private awaitFrame(): void {
    this.after(this.silenceMs * this.patience, () => {
      if (this.listener.isLoading()) this.patience = Math.min(MAX_PATIENCE, 2 * this.patience);
      this.fail();
    });
  }

  private welcome({ nodes, silenceMs }: wire.Welcome): void {
    this.nodes = [...new Set([...this.nodes, ...nodes])];
    this.silenceMs = silenceMs;
    this.failures = 0;
    this.state = "connected";
    this.listener.stateChanged();
  }

  private goodbye({ cause }: wire.Goodbye): void {
    if (cause === wire.Goodbye_Cause.UNAUTHORIZED) {
      this.drop("unauthorized");
      return;
    }
    // Another node would say the same, so there is no hurry.
    if (cause === wire.Goodbye_Cause.BAD_REQUEST) this.failures = 4 * this.nodes.length;
    this.fail();
  }

  /** Tries each other node at once, and only then backs off. */
  private fail(): void {
    this.nodes = [...this.nodes.slice(1), ...this.nodes.slice(0, 1)];
    const rounds = Math.floor(++this.failures / this.nodes.length);
    const waitMs = rounds === 0 ? 0 : Math.min(MAX_RETRY_MS, FIRST_RETRY_MS * 2 ** (rounds - 1));
    this.drop("connecting");
    if (this.state === "connecting") {
      this.after((waitMs * (1 + Math.random())) / 2, () => this.connect());
    }
  }

  private drop(state: ConnectionState): void {
    const { socket } = this;
    clearTimeout(this.timer);
    this.socket = undefined;
    this.open = false;
    this.queue = [];
    this.queuedBytes = 0;
    socket?.close();
    this.state = state;
    this.listener.stateChanged();
  }

  private flush(): void {
    if (this.queue.length === 0) return;
    const frame = create(wire.ClientFrameSchema, {
      messages: this.queue.map((kind) => ({ kind })),
    });
    this.queue = [];
    this.queuedBytes = 0;
    this.socket?.send(toBinary(wire.ClientFrameSchema, frame));
  }

  private after(delayMs: number, action: () => void): void {
    clearTimeout(this.timer);
    this.timer = setTimeout(action, delayMs);
  }
}
