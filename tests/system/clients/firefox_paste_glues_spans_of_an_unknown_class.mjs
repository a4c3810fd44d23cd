// In Firefox, spans that only a class of the page's own puts on lines are saved with nothing between them. Firefox gives the page the same
// data as for spans that touch, and its plain text joins them too. With --control they are blocks.
// Tags: known issue
import http from "node:http";
import { firefox, using } from "../harness/pages.mjs";
import { control, run, show } from "../harness/rig.mjs";

const PORT = Number(process.env.BASE_PORT ?? 24100) + 90;
const STYLE = ".step{display:block}";
const TAG = control ? "div" : "span";
/** What is copied, and the text that the page shows. */
const PAGES = [[`<div><${TAG} class=step>rm -r build</${TAG}><${TAG} class=step>ls src</${TAG}></div>`, "rm -r build\nls src"]];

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
