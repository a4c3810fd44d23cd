// Ctrl+Delete before a word that has an inline reply also takes the reply's anchor, as it took a file. With --control the letters go singly.
import { chromium, using } from "../harness/pages.mjs";
import { control, run, show, sleep } from "../harness/rig.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const id = await alice.create("one two");
  return using(chromium(alice), async (page) => {
    await page.enter(id);
    await page.keys("Home", "ArrowRight", "ArrowRight", "ArrowRight", "Control+Alt+m");
    await sleep(300);
    await page.type("why?");
    await page.saved();
    const box = await page.box("article .line");
    await page.click(box.right - 150, box.bottom - 8);
    await sleep(250);
    await page.keys("Control+Home", ...(control ? ["Delete", "Delete", "Delete"] : ["Control+Delete"]));
    await page.saved();
    const [text] = await alice.texts(id);
    if (text !== "\ufffc two") return `the host has ${show(text)}, without the anchor`;
  });
}, 1);
