import { loadavg } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import { openContext } from "../support/browser";
import { randomFrom } from "../support/documents";
import type { Person } from "../support/person";

/** Uneven, as a person types, so that the page cannot fall into step with the keys. */
const KEY_GAP_MS = { least: 60, most: 200 };
const WHEEL_GAP_MS = 16;

export function summary(samples: readonly number[]): string {
  const sorted = samples.toSorted((a, b) => a - b);
  const at = (share: number) => (sorted[Math.ceil(share * sorted.length) - 1] ?? NaN).toFixed(0);
  return `p50 ${at(0.5)}, p90 ${at(0.9)}, p99 ${at(0.99)}, max ${at(1)} ms (${sorted.length} samples)`;
}

/**
 * For each key, the time from the browser receiving it until the page has drawn the next frame.
 * Keys are sent on schedule, without waiting for the page.
 */
export async function typingDelays({ page }: { page: Page }, seconds: number): Promise<number[]> {
  const probe = await page.evaluateHandle(() => {
    const delays: number[] = [];
    const onKey = ({ timeStamp }: Event) =>
      requestAnimationFrame(() => {
        const { port1, port2 } = new MessageChannel();
        port1.onmessage = () => delays.push(performance.now() - timeStamp);
        port2.postMessage("after the frame");
      });
    addEventListener("keypress", onKey, true);
    return () => (removeEventListener("keypress", onKey, true), delays);
  });
  const presses: Promise<void>[] = [];
  const random = randomFrom(2);
  for (let i = 0, end = Date.now() + seconds * 1000; Date.now() < end; i++) {
    presses.push(page.keyboard.press(i % 6 === 5 ? "Space" : "Q"));
    await sleep(KEY_GAP_MS.least + random(KEY_GAP_MS.most - KEY_GAP_MS.least));
  }
  await Promise.all(presses);
  return probe.evaluate((stop) => stop());
}

/** The same in a bare text field. Run beside the app, it shows what the machine alone costs. */
export async function bareTypingDelays(seconds: number): Promise<number[]> {
  const context = await openContext(undefined, {});
  const page = await context.newPage();
  await page.setContent("<textarea></textarea>");
  await page.locator("textarea").click();
  const delays = await typingDelays({ page }, seconds);
  await context.close();
  return delays;
}

/** The time between the page's frames while the wheel turns. At 60 frames a second it is 17 ms. */
export async function scrollingFrames(
  { page }: Person,
  seconds: number,
  stepPx: number,
): Promise<number[]> {
  await page.mouse.move(800, 400);
  const frames = page.evaluate(async (seconds) => {
    const gaps: number[] = [];
    const frame = () => new Promise<number>(requestAnimationFrame);
    for (let last = await frame(), end = last + seconds * 1000; last < end;) {
      const now = await frame();
      gaps.push(now - last);
      last = now;
    }
    return gaps;
  }, seconds);
  const turns: Promise<void>[] = [];
  for (const end = Date.now() + seconds * 1000; Date.now() < end;) {
    turns.push(page.mouse.wheel(0, stepPx));
    await sleep(WHEEL_GAP_MS);
  }
  await Promise.all(turns);
  return frames;
}

/**
 * Sums up a probe's samples, and adds the CPU time that the page's thread used meanwhile, as a share
 * of one core. Other work on the machine changes that figure far less than it does the samples.
 */
export async function measure(
  person: Person,
  probe: () => Promise<number[]>,
): Promise<{ samples: number; text: string }> {
  const devtools = await person.context.newCDPSession(person.page);
  await devtools.send("Performance.enable", { timeDomain: "threadTicks" });
  const threadSeconds = async () =>
    (await devtools.send("Performance.getMetrics")).metrics.find(
      ({ name }) => name === "ThreadTime",
    )?.value ?? NaN;
  const [before, startMs] = [await threadSeconds(), Date.now()];
  const samples = await probe();
  const percent = (100_000 * ((await threadSeconds()) - before)) / (Date.now() - startMs);
  await devtools.detach();
  const load = loadavg()[0]?.toFixed(0) ?? "";
  return {
    samples: samples.length,
    text: `${summary(samples)}; page ${percent.toFixed(0)}% of a core; machine load ${load}`,
  };
}
