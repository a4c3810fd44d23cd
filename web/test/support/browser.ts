import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import {
  type Browser,
  type BrowserContext,
  type BrowserContextOptions,
  chromium,
} from "playwright-core";
import { afterAll, expect, onTestFinished } from "vitest";

const executablePath = execFileSync("sh", ["-c", "command -v chromium"], {
  encoding: "utf8",
}).trim();

/** Playwright itself turns off background networking, component updates and sync. */
const launch = { executablePath, args: ["--disable-gpu", "--disable-quic"] };

let shared: Promise<Browser> | undefined;
afterAll(async () => (await shared)?.close());

/** With a profile, it is a browser of its own. */
export async function openContext(
  profile: string | undefined,
  options: BrowserContextOptions,
): Promise<BrowserContext> {
  if (profile) return chromium.launchPersistentContext(profile, { ...launch, ...options });
  shared ??= chromium.launch(launch);
  return (await shared).newContext(options);
}

/** An empty folder for a browser's data, for the length of a test. */
export function newProfile(): string {
  const profile = mkdtempSync(join(tmpdir(), "lattice-profile-"));
  onTestFinished(() => rmSync(profile, { recursive: true, maxRetries: 10 }));
  return profile;
}

/** Kills every process of a browser that has a profile, with no chance to write anything. */
export async function crash(context: BrowserContext): Promise<void> {
  const devtools = await (context.browser() ?? expect.unreachable()).newBrowserCDPSession();
  const { processInfo } = await devtools.send("SystemInfo.getProcessInfo");
  const { id } = processInfo.find(({ type }) => type === "browser") ?? expect.unreachable();
  const closed = new Promise((resolve) => context.once("close", resolve));
  // Playwright makes the browser the leader of a process group.
  process.kill(-id, "SIGKILL");
  await closed;
}
