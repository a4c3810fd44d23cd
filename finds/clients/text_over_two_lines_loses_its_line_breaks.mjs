// In Chromium, Alice selects across two lines, and two lines of text come without a key, as from dictation or a text expander.
// They are saved as one, with their words run together. With --control she selects within one line.
import { withPage } from "./browser.mjs";
import { control, run, show, sleep, until } from "./rig.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const id = await alice.create("Bye\nAl");
  return withPage(alice.urls[0], alice, async (page) => {
    await page.locator("a.entry").click();
    await page.locator("article .line", { hasText: "Bye" }).click();
    await sleep(300);
    for (const key of ["Control+End", ...Array(control ? 2 : 5).fill("Shift+ArrowLeft")]) await page.keyboard.press(key, { delay: 30 });
    await page.keyboard.insertText("Regards\nAlice");
    const text = await until("the text", async () => (await alice.texts(id)).find((it) => it.includes("Alice")));
    if (!text.includes("Regards\nAlice")) return `the host has ${show(text)}`;
  });
}, 1);
