// In Firefox, commands whose lines a style sheet keeps are still saved as one line, if the copy has a quotation, a picture with a title, a
// formula or a flex box before them. With --control the commands are in a <pre>.
import http from "node:http";
import { firefox, using } from "../harness/pages.mjs";
import { control, run, show } from "../harness/rig.mjs";

const PORT = Number(process.env.BASE_PORT ?? 24100) + 90;
const STYLE = ".log{white-space:pre-wrap}";
/** What is copied, and the text that the page shows. */
const PAGES = [
  ...["<div style=display:flex><span>Steps</span></div>", "<p><q>Steps</q></p>", "<p><img src=data:, title=logo>Steps</p>", "<p><math><mi>Steps</mi></math></p>"].map((before) => [
    before + (control ? "<pre>rm -r build\nls src</pre>" : "<div class=log>rm -r build\nls src</div>"),
    "Steps\nrm -r build\nls src",
  ]),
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
