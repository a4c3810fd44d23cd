// The host is down. Bob types " first" in one tab, and "Hi. " at the start of the message in another. He returns to the
// first tab, which shows it all, and types " second" without a click. With --control the host is up.
// It needs tabs that show each other's unsaved typing, which they do not, so it cannot be set up. A change that lets them must pass it.
// Tags: by name
import { withPage } from "../harness/browser.mjs";
import { control, run, show, sleep, until } from "../harness/rig.mjs";

await run(async (federation) => {
  const ann = await federation.account("ann", "alpha.test");
  const bob = await federation.account("bob", "beta.test");
  const id = await ann.create("Start.", [bob]);
  const text = (tab) => tab.locator("article:not(.draft) .text").first();
  const shows = (tab, words) => until(show(words), async () => (await text(tab).textContent()) === words);
  const typeAfter = async (tab, key, words) => {
    await tab.bringToFront();
    await text(tab).click();
    await sleep(300);
    await tab.keyboard.press(key);
    await sleep(300);
    await tab.keyboard.type(words);
  };
  return withPage(bob.urls[0], bob, async (first) => {
    const second = await first.context().newPage();
    for (const tab of [first, second]) {
      await tab.goto(`/#/${id}`);
      await shows(tab, "Start.");
    }
    if (!control) federation.signal("alpha.test", "SIGSTOP");
    await typeAfter(first, "Control+End", " first");
    await shows(second, "Start. first");
    await typeAfter(second, "Control+Home", "Hi. ");
    await first.bringToFront();
    await shows(first, "Hi. Start. first");
    await first.keyboard.type(" second");
    federation.signal("alpha.test", "SIGCONT");
    const saved = await until("the words to be saved", async () => (await ann.texts(id)).find((it) => it.includes("second")));
    if (saved !== "Hi. Start. first second") return `the host saved ${show(saved)}`;
  });
});
