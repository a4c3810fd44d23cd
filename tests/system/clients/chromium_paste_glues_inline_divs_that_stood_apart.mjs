// In Chromium, a `div` with an inline style is glued to figures that the page showed apart from it: `Item 1` and `20` become `Item 120`.
// With --control the `div` is a block.
import http from "node:http";
import { chromium, using } from "../harness/pages.mjs";
import { control, run, show } from "../harness/rig.mjs";

const PORT = Number(process.env.BASE_PORT ?? 24100) + 90;
/** The style sheet, what is copied, and a pattern for what may be saved. */
const CHIP = `.c{display:${control ? "block" : "inline-block"}}`;
const PAGES = [
  [`${CHIP}.c{float:right}`, "<div><span>Item 1</span><div class=c>20</div></div>", /1\s+20/],
  [`${CHIP}.c{position:absolute;right:0}`, "<div><span>Item 1</span><div class=c>20</div></div>", /1\s+20/],
  [CHIP, "<div>Node 1<div class=c><svg width=16 height=16><circle cx=8 cy=8 r=6 /></svg>3</div></div>", /1\s+3/],
  [`${CHIP}.c span{margin:0 12px}`, "<div><span>10</span><div class=c><span>20</span></div><span>30</span></div>", /10\s+20\s+30/],
  [`${CHIP}b::after{content:": "}`, "<div><b>Port 1</b><div class=c>8080</div></div>", /1:?\s+8080/],
  [`${CHIP}.c{width:100%}`, "<div>cd /tmp <div class=c>rm -rf old</div> ls -l</div>", /tmp\nrm -rf old\nls/],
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
