import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { HttpApi } from "../../src/client";

const api = new HttpApi(() => ["https://one.example", "https://two.example"], "ann.secret");
const SERVER = { domain: "a.example", nodes: [] };
const utf8 = new TextEncoder();

/** Each request gets the next answer. Returns the requests. */
function answerWith(...answers: ((request: RequestInit) => Response)[]): RequestInit[] {
  const requests: RequestInit[] = [];
  vi.stubGlobal("fetch", (_url: URL, request: RequestInit) => {
    const answer = answers[requests.push(request) - 1] ?? expect.unreachable();
    return Promise.resolve(answer(request));
  });
  return requests;
}

/** A body of which one character comes every 20 s. Unless it `ends`, it then stalls. */
function dripping(text: string, ends: boolean) {
  return ({ signal }: RequestInit) =>
    new Response(
      new ReadableStream<Uint8Array>({
        start(controller) {
          signal?.addEventListener("abort", () => controller.error(new Error("Aborted.")));
          for (const [i, char] of [...text].entries())
            setTimeout(() => controller.enqueue(utf8.encode(char)), 20_000 * i);
          if (ends) setTimeout(() => controller.close(), 20_000 * text.length);
        },
      }),
    );
}

beforeEach(
  () =>
    void vi.useFakeTimers({
      toFake: ["performance", "setTimeout", "setInterval", "clearInterval"],
    }),
);

afterEach(() => {
  vi.useRealTimers();
  vi.unstubAllGlobals();
});

test("one departure has one key on every node, and the next has another", async () => {
  const status = (status: number) => () => new Response(null, { status });
  const requests = answerWith(status(503), status(204), status(204));
  await api.leave("host.example/talk", "ann@a.example");
  await api.leave("host.example/talk", "ann@a.example");
  const [first, again, next] = requests.map((it) => new Headers(it.headers).get("Idempotency-Key"));
  expect(first).toBeTruthy();
  expect(again).toBe(first);
  expect(next).not.toBe(first);
});

test("asks the next node when a body stalls", async () => {
  const requests = answerWith(dripping("{", false), () => Response.json(SERVER));
  const answer = api.server();
  await vi.advanceTimersByTimeAsync(60_000);
  expect(requests[0]?.signal?.aborted).toBe(true);
  expect(await answer).toEqual(SERVER);
});

test("waits for a body that keeps coming", async () => {
  answerWith(dripping(JSON.stringify(SERVER), true));
  const answer = api.server();
  await vi.advanceTimersByTimeAsync(1_000_000);
  expect(await answer).toEqual(SERVER);
});

test.each([502, 504])("asks the next node after a proxy's %i", async (status) => {
  answerWith(
    () => new Response("Bad gateway", { status }),
    () => Response.json(SERVER),
  );
  expect(await api.server()).toEqual(SERVER);
});

test("takes no history that ends before its last page, however cleanly", async () => {
  // Each page is its length, a segment and a version. The second also says that it is the last.
  const history = Uint8Array.of(6, 0x22, 2, 0x30, 1, 0x28, 1, 7, 0x22, 1, 9, 0x28, 2, 0x30, 1);
  const first = (bytes: number) => () => new Response(history.slice(0, bytes));
  for (let bytes = 0; bytes < history.length; bytes++) {
    answerWith(first(bytes), first(bytes));
    await expect(api.export("host.example/talk", "history")).rejects.toThrow("cut short");
  }
  answerWith(first(7), first(history.length));
  expect((await api.export("host.example/talk", "history")).size).toBe(history.length);
});
