// In Firefox, a span whose class names a block only for print or a wider window is pasted as a line of its own, in the middle of a command.
// With --control it has no such class.
import http from "node:http";
import { firefox, using } from "../harness/pages.mjs";
import { control, run, show } from "../harness/rig.mjs";

const PORT = Number(process.env.BASE_PORT ?? 24100) + 90;
/** The style sheet, what is copied, and a pattern for what may be saved. */
const PAGES = ["print:block", "2xl:block"].map((name) => [
  String.raw`@media print{.print\:block{display:block}} @media (min-width:1536px){.\32xl\:block{display:block}}`,
  `<p>rm -rf /tmp/<span class="${control ? "" : name}">cache</span> now</p>`,
  /^rm -rf \/tmp\/cache now$/,
]);

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const pageOf = (i) => `<!doctype html><meta charset=utf-8><style>${PAGES[i]?.[0]}</style><p>Runbook</p><div id=all>${PAGES[i]?.[1]}</div><p>End`;
  http.createServer(({ url }, answer) => answer.setHeader("Content-Type", "text/html").end(pageOf(url.slice(1)))).listen(PORT, "127.0.0.1");
  return using(firefox(alice), async (page) => {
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
