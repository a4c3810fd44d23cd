// In Chromium, Alice double-clicks a word of Bob's message and drags it to the search box. The word is deleted for everyone.
// With --control she copies and pastes it.
import { withPage } from "./browser.mjs";
import { control, run, show, sleep, until } from "./rig.mjs";

const TEXT = "database7 must not be restarted";

await run(async (federation) => {
  const [alice, bob] = [await federation.account("alice", "alpha.test"), await federation.account("bob", "alpha.test")];
  const id = await bob.create(TEXT, [alice]);
  return withPage(alice.urls[0], alice, async (page) => {
    const { mouse, keyboard } = page;
    await page.locator("a.entry").click();
    const [line, search] = [page.locator("article .line", { hasText: TEXT }), page.locator("#search")];
    await line.dblclick({ position: { x: 20, y: 10 } });
    await sleep(800);
    if (control) {
      await keyboard.press("Control+c");
      await search.press("Control+v");
    } else {
      const [from, to] = [await line.boundingBox(), await search.boundingBox()];
      await mouse.down();
      await mouse.move(from.x + 50, from.y + 10, { steps: 4 });
      await mouse.move(to.x + to.width / 2, to.y + to.height / 2, { steps: 20 });
      await mouse.up();
    }
    await until("the search", async () => (await search.inputValue()) === "database7", 10_000);
    await sleep(2000);
    const [text] = await bob.texts(id);
    if (text !== TEXT) return `Bob's message is now ${show(text)}`;
  });
}, 1);
