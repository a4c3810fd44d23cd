// In Chromium, Alice drags over spans of prose that a grid puts on lines of their own. They are saved as one line, with blanks between them.
// Chromium gives the page the same data as for a row. With --control they are blocks.
// Tags: known issue
import http from "node:http";
import { chromium, using } from "../harness/pages.mjs";
import { control, run, show } from "../harness/rig.mjs";

const PORT = Number(process.env.BASE_PORT ?? 24100) + 90;
const STYLE = "#all div{display:grid}";
const TAG = control ? "div" : "span";
/** What is copied, and the text that the page shows. */
const PAGES = [[`<div><${TAG}>Stop the server</${TAG}><${TAG}>Wait a minute</${TAG}></div>`, "Stop the server\nWait a minute"]];

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const pageOf = (i) => `<!doctype html><style>${STYLE}</style><p>Runbook<div id=all>${PAGES[i]?.[0]}</div><p>End`;
  http.createServer(({ url }, answer) => answer.setHeader("Content-Type", "text/html").end(pageOf(url.slice(1)))).listen(PORT, "127.0.0.1");
  return using(chromium(alice), async (page) => {
    const wrong = [];
    for (const [i, [, shown]] of PAGES.entries()) {
      const id = await alice.create("Run:");
      await page.goto(`http://127.0.0.1:${PORT}/${i}`);
      const { left, right, top, bottom } = await page.box("#all");
      await page.raw.mouse.move(left + 1, top + 5);
      await page.raw.mouse.down();
      await page.raw.mouse.move(right - 50, bottom - 5, { steps: 4 });
      await page.raw.mouse.up();
      await page.keys("Control+c");
      await page.enter(id);
      await page.keys("Enter", "Control+v");
      await page.saved();
      const [text] = await alice.texts(id);
      if (text !== `Run:\n${shown}`) wrong.push(`${show(shown)} is saved as ${show(text.slice(5))}`);
    }
    return wrong.join("; ");
  });
}, 1);
