// While his server is down, Bob types in one tab, which says "On this device". That tab's process then stops, as if hung or suspended.
// The server returns, and Bob opens a new tab. It says "Saved", lacks the words, and nobody sends them. With --control the tab is not frozen.
import { withPage } from "./browser.mjs";
import { control, run, show, sleep, until } from "./rig.mjs";

/** Stops the page's process, which is the one that works when the page is kept busy. */
async function freeze(page) {
  const devtools = await page.context().browser().newBrowserCDPSession();
  const renderers = async () => (await devtools.send("SystemInfo.getProcessInfo")).processInfo.filter(({ type }) => type === "renderer");
  const before = new Map((await renderers()).map(({ id, cpuTime }) => [id, cpuTime]));
  await page.evaluate("for (const end = Date.now() + 1500; Date.now() < end; );");
  const work = ({ id, cpuTime }) => cpuTime - (before.get(id) ?? cpuTime);
  const [{ id }] = (await renderers()).sort((a, b) => work(b) - work(a));
  process.kill(id, "SIGSTOP");
  return () => process.kill(id, "SIGCONT");
}

await run(async (federation) => {
  const bob = await federation.account("bob", "alpha.test");
  const id = await bob.create("Agenda:");
  return withPage(bob.urls[0], bob, async (page) => {
    const status = async (tab) => (await tab.locator(".save-status").first().innerText()).trim();
    await page.goto(`/#/${id}`);
    await page.locator("article:not(.draft)").getByRole("textbox").click();
    await page.keyboard.press("End");
    await federation.kill("alpha.test");
    await page.keyboard.type(" budget");
    await until("On this device", async () => (await status(page)) === "On this device");

    const thaw = control ? undefined : await freeze(page);
    try {
      await federation.start("alpha.test");
      const second = await page.context().newPage();
      await second.goto(`/#/${id}`);
      await second.locator("article:not(.draft)").waitFor();
      await sleep(10_000);
      const [said, [text]] = [await status(second), await bob.texts(id)];
      if (said === "Saved" && text !== "Agenda: budget") return `after 10 s the new tab says "Saved", and the host has ${show(text)}`;
    } finally {
      thaw?.();
    }
  });
}, 1);
