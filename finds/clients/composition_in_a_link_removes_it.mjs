// In Chromium, Alice corrects "cafe" to "café" inside Bob's link with a dead key, which is a composition as in any input method.
// The link's address is gone for everyone, under "Saved". With --control the é comes from one key.
import { withPage } from "./browser.mjs";
import { control, run, show, sleep, until } from "./rig.mjs";

const LINK = "https://example.org/menu-7";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const bob = await federation.account("bob", "alpha.test");
  const id = await bob.create(undefined, [alice]);
  await bob.api("POST", `conversations/${id}/messages`, { spans: [{ text: "See the " }, { text: "caf menu", attributes: { link: LINK } }, { text: " today" }] });
  return withPage(alice.urls[0], alice, async (page) => {
    const input = await page.context().newCDPSession(page);
    await page.locator("a.entry").click();
    await page.locator("article .line", { hasText: "today" }).click();
    await sleep(300);
    await page.keyboard.press("End");
    for (let left = " menu today".length; left > 0; left--) await page.keyboard.press("ArrowLeft", { delay: 30 });
    if (!control) await input.send("Input.imeSetComposition", { text: "´", selectionStart: 1, selectionEnd: 1 });
    await sleep(200);
    await input.send("Input.insertText", { text: "é" });
    await sleep(1000);
    await until("Saved", async () => (await page.locator(".save-status").innerText()).trim() === "Saved");
    const [{ text, spans = [{ text }] }] = (await bob.api("GET", `conversations/${id}`)).messages;
    if (text !== "See the café menu today") throw new Error(`the keys went elsewhere: ${show(text)}`);
    if (!spans.some((it) => it.text === "café menu" && it.attributes?.link === LINK)) return `the host has ${show(spans)}`;
  });
}, 1);
