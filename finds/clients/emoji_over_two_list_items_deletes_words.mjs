// In Chromium, Alice selects from within one of Bob's list items into the next, and picks an emoji. The first item's other words
// are deleted for everyone, and the emoji is lost. With --control she presses a key.
import { withPage } from "./browser.mjs";
import { control, run, show, sleep, until } from "./rig.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const bob = await federation.account("bob", "alpha.test");
  const id = await bob.create(undefined, [alice]);
  const item = { text: "\n", attributes: { line: "bullet" } };
  await bob.api("POST", `conversations/${id}/messages`, { spans: [item, { text: "one two" }, item, { text: "the menu" }] });
  return withPage(alice.urls[0], alice, async (page) => {
    await page.locator("a.entry").click();
    await page.locator("article .line", { hasText: "menu" }).click();
    await sleep(300);
    for (const key of ["End", ...Array(5).fill("ArrowLeft"), ...Array(7).fill("Shift+ArrowLeft")]) await page.keyboard.press(key, { delay: 30 });
    const typed = control ? "x" : "😀";
    await (control ? page.keyboard.press(typed) : page.keyboard.insertText(typed));
    await sleep(1000);
    await until("Saved", async () => (await page.locator(".save-status").innerText()).trim() === "Saved");
    const [text] = await bob.texts(id);
    if (text.trim() !== `one ${typed} menu`) return `the host has ${show(text)}`;
  });
}, 1);
