// In Chromium with Android's user agent, Alice presses Enter at the start of a ticked item. The item loses its tick to the new, empty one.
// With --control the user agent is the desktop's.
import { withPage } from "./browser.mjs";
import { control, run, show, sleep, until } from "./rig.mjs";

const userAgent = "Mozilla/5.0 (Linux; Android 10; K) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/140.0.0.0 Mobile Safari/537.36";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const id = await alice.create();
  const ticked = { text: "\n", attributes: { line: "check", checked: "1" } };
  await alice.api("POST", `conversations/${id}/messages`, { spans: [{ text: "Steps" }, ticked, { text: "Drain db1" }] });
  return withPage(alice.urls[0], alice, async (page) => {
    if (!control) await (await page.context().newCDPSession(page)).send("Emulation.setUserAgentOverride", { userAgent });
    await page.reload();
    await page.locator("a.entry").click();
    await page.locator("article .line", { hasText: "Drain" }).click();
    await sleep(300);
    for (const key of ["Home", "Enter"]) await page.keyboard.press(key, { delay: 200 });
    await until("the new line", async () => (await alice.texts(id))[0] === "Steps\n\nDrain db1");
    await sleep(1000);
    const [{ spans }] = (await alice.api("GET", `conversations/${id}`)).messages;
    if (!spans.at(-2).attributes.checked) return `the host has ${show(spans)}`;
  });
}, 1);
