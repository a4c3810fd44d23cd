// In Chromium, a pasted span that starts with two `br`, or a nested one, gains a line. With --control the page does not keep its blanks.
import http from "node:http";
import { chromium, using } from "../harness/pages.mjs";
import { control, run, show } from "../harness/rig.mjs";

const PORT = Number(process.env.BASE_PORT ?? 24100) + 90;
/** The style sheet, what is copied, and a pattern for what may be saved. */
const PAGES = [
  [control ? "" : "#all{white-space:pre-wrap}", "<span>a b</span><span><br><br>c d</span>", /^a b\n\nc d$/],
  [control ? "" : "#all{white-space:pre-wrap}", "<span>a b</span><span><span><br></span>c d</span>", /^a b\nc d$/],
];

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const pageOf = (i) => `<!doctype html><meta charset=utf-8><style>${PAGES[i]?.[0]}</style><p>Runbook</p><div id=all>${PAGES[i]?.[1]}</div><p>End`;
  http.createServer(({ url }, answer) => answer.setHeader("Content-Type", "text/html").end(pageOf(url.slice(1)))).listen(PORT, "127.0.0.1");
  return using(chromium(alice), async (page) => {
    const wrong = [];
    for (const [i, [, , wanted]] of PAGES.entries()) {
      const id = await alice.create("Run:");
      await page.goto(`http://127.0.0.1:${PORT}/${i}`);
      await page.click(5, 5);
      await page.evaluate(`{
        const [walker, texts] = [document.createTreeWalker(window.all, NodeFilter.SHOW_TEXT), []];
        while (walker.nextNode()) texts.push(walker.currentNode);
        getSelection().setBaseAndExtent(texts[0], 0, texts.at(-1), texts.at(-1).length);
      }`);
      await page.keys("Control+c");
      await page.enter(id);
      await page.keys("Enter", "Control+v");
      await page.saved();
      const text = (await alice.texts(id))[0].slice(5);
      if (!wanted.test(text)) wrong.push(`${wanted} is saved as ${show(text)}`);
    }
    return wrong.join("; ");
  });
}, 1);
