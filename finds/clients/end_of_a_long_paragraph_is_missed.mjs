// In Chromium, Alice presses Ctrl+End at the top of a paragraph of 29,000 characters, and types. Her words are saved hundreds of characters before its end.
// With --control the same text is ten paragraphs.
import { withPage } from "./browser.mjs";
import { control, run, show, sleep, until } from "./rig.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const id = await alice.create(Array.from({ length: 5000 }, (_, i) => `${control && i % 500 === 0 ? "\n" : " "}w${i}`).join("").trim());
  return withPage(alice.urls[0], alice, async (page) => {
    await page.locator("a.entry").click();
    await page.locator("article .line").first().click({ position: { x: 40, y: 10 } });
    await sleep(700);
    await page.keyboard.press("Control+End");
    await sleep(700);
    await page.keyboard.type(" Done!", { delay: 50 });
    const text = await until("the text", async () => (await alice.texts(id)).find((it) => it.includes("!")));
    const at = text.indexOf("!");
    if (!text.endsWith(" Done!")) return `the host has ${show(text.slice(at - 15, at + 15))}, ${text.length - at - 1} characters before the end`;
  });
}, 1);
