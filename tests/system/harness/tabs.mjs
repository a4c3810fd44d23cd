// For scripts with several tabs of one browser.
import { until } from "./rig.mjs";

export const status = async (page) => (await page.locator(".save-status").first().innerText()).trim();
export const says = (page, label) => until(label, async () => (await status(page)) === label);

export async function openTab(context, id) {
  const page = await context.newPage();
  await page.goto(`/#/${id}`);
  await page.locator("article:not(.draft)").first().waitFor();
  return page;
}

/** Adds text at the end of the first message. */
export async function type(page, text) {
  await page.locator("article:not(.draft)").first().getByRole("textbox").click();
  await page.keyboard.press("Control+End");
  await page.keyboard.type(text);
}

export async function inPeople(page, act) {
  await page.getByRole("button", { name: /^People:/ }).click();
  await act();
  await page.keyboard.press("Escape");
}

/** Stops the relay. The page's editor removes someone whom Alice has just made an owner, so that and all after it will be refused. */
export async function doomEdits(page, federation, alice, id) {
  const { address } = await federation.account("carol", "alpha.test");
  const give = (role) => alice.api("PUT", `conversations/${id}/participants/${address}?wait=30`, { role });
  await give("editor");
  await inPeople(page, async () => {
    const remove = page.getByRole("button", { name: `Remove ${address}` });
    await remove.waitFor();
    federation.relay("SIGSTOP");
    await give("owner");
    await remove.click();
    await says(page, "Held by your server");
  });
}

/** Stops the page's process, which is the one that works when the page is kept busy. Returns what wakes it. */
export async function freeze(page) {
  const devtools = await page.context().browser().newBrowserCDPSession();
  const renderers = async () => (await devtools.send("SystemInfo.getProcessInfo")).processInfo.filter(({ type }) => type === "renderer");
  const before = new Map((await renderers()).map(({ id, cpuTime }) => [id, cpuTime]));
  await page.evaluate("for (const end = Date.now() + 1500; Date.now() < end; );");
  const work = ({ id, cpuTime }) => cpuTime - (before.get(id) ?? cpuTime);
  const [{ id }] = (await renderers()).sort((a, b) => work(b) - work(a));
  process.kill(id, "SIGSTOP");
  return () => process.kill(id, "SIGCONT");
}
