// In Chromium, three lines of text come without a key, as from dictation or a text expander, and Alice types on.
//   list   (default) the caret is in a list item. Only the first line is saved, under "Saved".
//   plain  it is in a paragraph. What she types next is saved inside the last word.
// With --control the lines come one at a time, with Enter between them.
import { withPage } from "./browser.mjs";
import { control, run, show, sleep } from "./rig.mjs";
import { says, type } from "./tabs.mjs";

const LINES = ["Milk", "Eggs", "Bread"];

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const id = await alice.create("Shopping");
  return withPage(alice.urls[0], alice, async (page) => {
    await page.locator("a.entry").click();
    await type(page, process.env.CASE === "plain" ? "\n" : "\n- ");
    for (const [i, text] of (control ? LINES : [LINES.join("\n")]).entries()) {
      if (i > 0) await page.keyboard.press("Enter");
      await sleep(300);
      await page.keyboard.insertText(text);
      await sleep(300);
    }
    await page.keyboard.type(" rolls", { delay: 50 });
    await sleep(1000);
    await says(page, "Saved");
    const [text] = await alice.texts(id);
    if (text !== `Shopping\n${LINES.join("\n")} rolls`) return `the host has ${show(text)}`;
  });
}, 1);
