// In Chromium, a field whose value starts like the words after it is cut there, and its rest is pasted into the next field: 24 and 36 become
// nothing and `4 2`. Leaving the fields out is right too. With --control no value starts like the words after it.
import http from "node:http";
import { chromium, using } from "../harness/pages.mjs";
import { control, run, show } from "../harness/rig.mjs";

const PORT = Number(process.env.BASE_PORT ?? 24100) + 90;
/** The style sheet, what is copied, and a pattern for what may be saved. */
const [A, B, C] = control ? [54, 76, 5] : [24, 36, -5];
const PAGES = [
  ["", `<table><tr><th>Rack<th>Disks<tr><td>1<td><input value=${A}><tr><td>2<td><input value=${B}><tr><td>3<td><input value=8></table><p>Order these`, RegExp(`1 \\|( ${A})?\n2 \\|( ${B})?\n3 \\|( 8)?\n`)],
  ["", `<p>Range <input value=${C}> - <input value=10> degrees</p>`, RegExp(`^Range (${C} - 10|-) degrees`)],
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
