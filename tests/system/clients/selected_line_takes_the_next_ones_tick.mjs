// In Chromium, Alice selects one checklist item with Home and Shift+Down, and makes it a heading.
// The next item, of which nothing is selected, becomes one too and loses its tick. With --control she selects with Shift+End.
import { withPage } from "../harness/browser.mjs";
import { control, run, show, sleep, until } from "../harness/rig.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const item = (text, more) => [{ text: "\n", attributes: { line: "check", ...more } }, { text }];
  const { conversation } = await alice.api("POST", "conversations", { spans: [...item("Database"), ...item("Back it up", { checked: "1" })] });
  return withPage(alice.urls[0], alice, async (page) => {
    await page.locator("a.entry").click();
    await page.locator("article li", { hasText: "Database" }).click();
    await sleep(300);
    for (const key of ["Home", control ? "Shift+End" : "Shift+ArrowDown", "Control+Alt+2"]) await page.keyboard.press(key, { delay: 100 });
    const [, next] = await until("the heading", async () => {
      const [{ spans }] = (await alice.api("GET", `conversations/${conversation}`)).messages;
      const lines = spans.filter(({ text }) => text === "\n").map(({ attributes }) => attributes);
      return lines[0].line === "h2" && lines;
    });
    if (next.line !== "check" || next.checked !== "1") return `the ticked item is now ${show(next)}`;
  });
}, 1);
