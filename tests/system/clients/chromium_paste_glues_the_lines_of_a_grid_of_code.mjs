// In Chromium, Alice drags over a code block whose <code> is a grid of lines, and copies it. The lines are saved with nothing between them.
// With --control it is no grid.
import http from "node:http";
import { chromium, using } from "../harness/pages.mjs";
import { control, run, show } from "../harness/rig.mjs";

const PORT = Number(process.env.BASE_PORT ?? 24100) + 90;
const STYLE = control ? "" : "code,.prose{display:grid} .row{display:flex}";
/** What is copied, and the text that the page shows. */
const PAGES = [
  ["<pre><code><span><span>rm</span><span> -r build</span></span>\n<span><span>ls</span><span> src</span></span></code></pre>", "rm -r build\nls src"],
  ["<pre><code><span>cd old</span>\n<span>ls</span></code></pre>", "cd old\nls"],
  ["<pre><code><span>pwd</span>\n<span>ls</span></code></pre>", "pwd\nls"],
  ["<div class=prose><span>Stop the server.</span> <span>Wait</span> <b>a minute</b></div>", "Stop the server. Wait a minute"],
  ["<div class=row>db-<b>prod</b>-7.pro<mark>duct</mark>ion</div>", "db-prod-7.production"],
  ["<pre><code class=row><span>rm</span><span> -r </span><span>'old build'</span></code></pre>", "rm -r 'old build'"],
];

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
