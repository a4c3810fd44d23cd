// In Chromium, Alice starts a Japanese word just after the mark of Bob's inline reply, and cancels it. The mark is deleted, so the
// reply loses the words that it answers, for everyone. With --control she finishes the word.
import { withPage } from "./browser.mjs";
import { control, run, show, sleep, until } from "./rig.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const bob = await federation.account("bob", "alpha.test");
  const id = await bob.create(undefined, [alice]);
  const path = `conversations/${id}/messages`;
  const { message, version } = await bob.api("POST", path, { text: "Restart db1" });
  const reply = await bob.api("POST", path, { parent: message, text: "Not this one!" });
  await bob.api("PATCH", `${path}/${message}`, { version, edits: [{ position: 11, insert: "\ufffc", attributes: { reply: `${reply.message}` } }] });
  return withPage(alice.urls[0], alice, async (page) => {
    const input = await page.context().newCDPSession(page);
    const compose = (text) => input.send("Input.imeSetComposition", { text, selectionStart: text.length, selectionEnd: text.length });
    await page.locator("a.entry").click();
    await page.locator(".quote").waitFor();
    await page.locator("article .line", { hasText: "Restart" }).click();
    await sleep(300);
    await page.keyboard.press("End");
    await compose("か");
    await sleep(300);
    await (control ? input.send("Input.insertText", { text: "か" }) : compose(""));
    await sleep(1000);
    await until("Saved", async () => (await page.locator(".save-status").innerText()).trim() === "Saved");
    const [text] = await bob.texts(id);
    if (!text.includes("\ufffc")) return `the host has ${show(text)} without its anchor, and the page shows ${await page.locator(".quote").count()} quotes`;
  });
}, 1);
