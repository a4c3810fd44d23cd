// In Chromium, a paste brings in a drawing's unseen words, glues its lines (10 and 20 become 1020), and takes a field's hint for its value.
// With --control the unseen words are not displayed, the lines are texts of their own, and the hint has no blank at its end.
import http from "node:http";
import { chromium, using } from "../harness/pages.mjs";
import { control, run, show } from "../harness/rig.mjs";

const PORT = Number(process.env.BASE_PORT ?? 24100) + 90;
/** The style sheet, what is copied, and a pattern for what may be saved. */
const svg = (inner) => `<p>Load <svg width=200 height=40>${inner}</svg> today</p>`;
const PAGES = [
  ["", svg(`<text y=14>10</text><text y=34 ${control ? "display=none" : "opacity=0"}>FAILED</text>`), /^(?![^]*FAILED)/],
  ["", svg(control ? "<text y=14>10</text><text y=34>20</text>" : "<text><tspan x=0 y=14>10</tspan><tspan x=0 y=34>20</tspan></text>"), /^(?![^]*1020)/],
  ["", `<p>Limit <input placeholder="500${control ? "" : " "}"> workers</p>`, /^(?![^]*500)/],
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
