// In Firefox, commands that a utility class such as Tailwind's `block` puts on lines of their own are saved with nothing between them.
// With --control they are in a <pre>.
import http from "node:http";
import { firefox, using } from "../harness/pages.mjs";
import { control, run, show } from "../harness/rig.mjs";

const PORT = Number(process.env.BASE_PORT ?? 24100) + 90;
const STYLE = ".block,.step{display:block}";
/** What is copied, and the text that the page shows. */
const PAGES = ["span", "code"].map((tag) => [
  control ? "<pre>rm -r build\nls src</pre>" : `<div><${tag} class=block>rm -r build</${tag}><${tag} class=block>ls src</${tag}></div>`,
  "rm -r build\nls src",
]);
// Nothing tells these from the boxes of a row, so a blank must do.
if (!control) PAGES.push(["<div><kbd class=step>rm -r build</kbd><kbd class=step>ls src</kbd></div>", "rm -r build ls src"]);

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
