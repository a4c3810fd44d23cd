import { expect, onTestFinished, test, vi } from "vitest";
import { Throttle } from "../../src/app/ui/throttle";
import { HttpError } from "../../src/client";

/** Its task meets these statuses in turn, and then succeeds. */
function failingWith(...statuses: number[]) {
  vi.useFakeTimers({ now: 0 });
  onTestFinished(() => void vi.useRealTimers());
  const runsMs: number[] = [];
  const throttle = new Throttle(100, async () => {
    runsMs.push(Date.now());
    const status = statuses.shift();
    if (status === undefined) return;
    await Promise.reject(new HttpError(status, "No.")).catch(throttle.retryIfPassing);
  });
  throttle.request();
  return { throttle, runsMs };
}

test("a failure that may pass is retried ever more rarely, until it has", async () => {
  const { runsMs } = failingWith(503, 0, 429, 500, 503, 503, 503);
  await vi.advanceTimersByTimeAsync(600_000);
  expect(runsMs).toEqual([0, 600, 1700, 3800, 7900, 16_000, 26_100, 36_200]);
});

test("a server that asks for a longer pause gets it", async () => {
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers());
  const task = vi.fn(async () => {
    await Promise.reject(new HttpError(429, "No.", 30_000)).catch(throttle.retryIfPassing);
  });
  const throttle: Throttle = new Throttle(100, task);
  throttle.request();
  await vi.advanceTimersByTimeAsync(59_000);
  expect(task).toHaveBeenCalledTimes(2);
});

test("a refusal is final", async () => {
  const { runsMs } = failingWith(404);
  await vi.advanceTimersByTimeAsync(600_000);
  expect(runsMs).toEqual([0]);
});

test.each([
  ["request", [0, 200]],
  ["cancel", [0]],
] as const)("a %s takes the place of a retry that waits", async (call, expected) => {
  const { throttle, runsMs } = failingWith(503);
  await vi.advanceTimersByTimeAsync(200);
  throttle[call]();
  await vi.advanceTimersByTimeAsync(600_000);
  expect(runsMs).toEqual(expected);
});
