import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { setTimeout as pause } from "node:timers/promises";
import type { Page, Request, WebSocketRoute } from "playwright-core";
import { expect } from "vitest";
import {
  ClientFrameSchema,
  type ClientMessage,
  ServerFrameSchema,
  type ServerMessage,
} from "../../src/client/generated/lattice/client_pb";

const TICK_MS = 100;
const HOUR_MS = 3_600_000;

/**
 * Counts a page's calls and messages by kind. The page's clock moves only in `pass`, and not while
 * the page waits for an answer. So on any machine, its server seems to answer at once.
 */
export class Traffic {
  private counts: Record<string, number> = {};
  private readonly calls = new Set<Request>();
  /** The kinds of the messages that are not answered yet. */
  private asked: string[] = [];
  private socket: WebSocketRoute | undefined;

  private constructor(private readonly page: Page) {}

  /** Leaves the app. The caller loads it again. */
  static async of(page: Page): Promise<Traffic> {
    const traffic = new Traffic(page);
    await page.goto("/favicon.svg");
    await page.routeWebSocket(/./, (socket) => traffic.carry(socket));
    await page.clock.install({ time: Date.now() - HOUR_MS });
    await page.clock.pauseAt(Date.now());
    page.on("request", (request) => traffic.called(request));
    page.on("requestfinished", (request) => traffic.calls.delete(request));
    page.on("requestfailed", (request) => traffic.calls.delete(request));
    return traffic;
  }

  /** At least as much time passes for the server. */
  async pass(ms: number): Promise<void> {
    for (let left = ms; left > 0; left -= TICK_MS) {
      await expect
        .poll(() => [...this.asked, ...[...this.calls].map((call) => call.url())], { interval: 5 })
        .toEqual([]);
      await Promise.all([this.page.clock.runFor(TICK_MS), pause(TICK_MS)]);
    }
  }

  async passUntil(condition: () => Promise<boolean>): Promise<void> {
    while (!(await condition())) await this.pass(TICK_MS);
  }

  async cut(): Promise<void> {
    await this.socket?.close();
  }

  /** What was sent since the last time. */
  take(): Record<string, number> {
    const taken = this.counts;
    this.counts = {};
    return taken;
  }

  private count(kind: string): void {
    this.counts[kind] = (this.counts[kind] ?? 0) + 1;
  }

  private called(request: Request): void {
    const { pathname, searchParams } = new URL(request.url());
    if (!pathname.startsWith("/v1/")) return;
    const kind = searchParams.has("parent") ? "replies" : pathname.split("/").at(-1);
    this.count(`${request.method()} ${kind}`);
    this.calls.add(request);
  }

  private carry(socket: WebSocketRoute): void {
    this.socket = socket;
    const server = socket.connectToServer();
    socket.onMessage((frame) => {
      for (const { kind } of fromBinary(ClientFrameSchema, Buffer.from(frame)).messages)
        this.sent(kind);
      server.send(frame);
    });
    server.onMessage((frame) => {
      const { messages } = fromBinary(ServerFrameSchema, Buffer.from(frame));
      for (const { kind } of messages) this.heard(kind);
      // Without the frame's promises and advice, which tell of the machine's load.
      const plain = create(ServerFrameSchema, { messages });
      socket.send(Buffer.from(toBinary(ServerFrameSchema, plain)));
    });
  }

  private sent(kind: ClientMessage["kind"]): void {
    const name = kind.case === "cursors" && kind.value.cursors[0]?.read ? "mark" : `${kind.case}`;
    this.count(name);
    if (["hello", "open", "submit", "mark"].includes(name)) this.asked.push(name);
  }

  private heard(kind: ServerMessage["kind"]): void {
    if (kind.case === "welcome") Object.assign(kind.value, { answerMs: 0, silenceMs: HOUR_MS });
    if (kind.case === "held" || kind.case === "saved") kind.value.gatherMs = 0;
    const answered = answeredBy(kind);
    this.asked = this.asked.filter((name) => name !== answered);
  }
}

function answeredBy(kind: ServerMessage["kind"]): string | undefined {
  if (kind.case === "welcome") return "hello";
  if (["snapshot", "resumed", "leap", "closed"].includes(`${kind.case}`)) return "open";
  if (kind.case === "saved") return "submit";
  return kind.case === "inboxNews" && kind.value.read ? "mark" : undefined;
}
