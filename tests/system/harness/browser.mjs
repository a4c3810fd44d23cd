// The web app in Chromium, which must be on the PATH. playwright-core comes from the checkout's web/node_modules.
import { execFileSync } from "node:child_process";
import { createRequire } from "node:module";
import path from "node:path";

/** Runs `test` with a page at `origin` that is signed in as the account. */
export async function withPage(origin, { address, token }, test, options = {}) {
  const executablePath = execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim();
  const browser = await createRequire(path.resolve("web/package.json"))("playwright-core").chromium.launch({ executablePath });
  try {
    const page = await (await browser.newContext({ baseURL: origin, ...options })).newPage();
    await page.goto("/favicon.svg");
    await page.evaluate((it) => localStorage.setItem("lattice.1.accounts", it), JSON.stringify([{ address, token }]));
    await page.goto("/");
    return await test(page);
  } finally {
    await browser.close();
  }
}
