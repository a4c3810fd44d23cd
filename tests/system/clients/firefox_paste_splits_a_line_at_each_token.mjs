// In Firefox, Alice copies a line whose style sheet lays its tokens out in a row. Each token is saved as a line of its own.
// With --control the line is a plain block.
import http from "node:http";
import { firefox, using } from "../harness/pages.mjs";
import { control, run, show } from "../harness/rig.mjs";

const PORT = Number(process.env.BASE_PORT ?? 24100) + 90;
const STYLE = control ? "" : ".row{display:flex} li.row{gap:4px}";
/** What is copied, and the text that the page shows. */
const PAGES = [
  ["<pre><div class=row><span>rm</span><span> -r </span><span>build</span><span>/tmp</span></div><div class=row><span>ls</span></div></pre>", "rm -r build/tmp\nls"],
  ["<ul><li class=row><span>Do</span> <b>not</b> <span>restart</span><li>wait</ul>", "Do not restart\nwait"],
];

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const pageOf = (i) => `<!doctype html><style>${STYLE}</style><p>Runbook<div id=all>${PAGES[i]?.[0]}</div><p>End`;
  http.createServer(({ url }, answer) => answer.setHeader("Content-Type", "text/html").end(pageOf(url.slice(1)))).listen(PORT, "127.0.0.1");
  return using(firefox(alice), async (page) => {
    const wrong = [];
    for (const [i, [, shown]] of PAGES.entries()) {
      const id = await alice.create("Run:");
      await page.goto(`http://127.0.0.1:${PORT}/${i}`);
      await page.click(5, 5);
      await page.evaluate("getSelection().selectAllChildren(window.all)");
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
