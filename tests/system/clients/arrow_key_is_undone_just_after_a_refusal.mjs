// Bob's caret is after a message's first letter when a removal of his is refused. Within 200 ms he presses the left arrow, and then Delete.
// The arrow is taken back, so the second letter goes instead of the first. With --control he waits 500 ms before the arrow.
import { withPage } from "../harness/browser.mjs";
import { control, run, show, sleep, until } from "../harness/rig.mjs";
import { doomEdits, says } from "../harness/tabs.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const bob = await federation.account("bob", "beta.test");
  const id = await alice.create("91000 euros", [bob]);
  return withPage(bob.urls[0], bob, async (page) => {
    await page.goto(`/#/${id}`);
    await doomEdits(page, federation, alice, id);

    const editor = await page.locator("article:not(.draft)").getByRole("textbox").elementHandle();
    await editor.click();
    for (const key of ["Home", "ArrowRight"]) await page.keyboard.press(key, { delay: 300 });
    federation.relay("SIGCONT");
    await until("the refusal", () => editor.evaluate((it) => !it.isConnected));
    if (control) await sleep(500);
    await page.keyboard.press("ArrowLeft");
    await sleep(500);
    await page.keyboard.press("Delete");
    await sleep(1000);
    await says(page, "Not all saved");
    const [text] = await alice.texts(id);
    if (text !== "1000 euros") return `Bob deleted the 9, and Alice reads ${show(text)}`;
  });
});
