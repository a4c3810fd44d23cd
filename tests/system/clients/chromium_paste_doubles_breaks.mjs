// In Chromium, Alice drags over lines that <br> parts, in an element that keeps its spaces, and copies them. A blank line is saved after each.
// With --control the element does not keep its spaces.
import http from "node:http";
import { chromium, using } from "../harness/pages.mjs";
import { control, run, show } from "../harness/rig.mjs";

const PORT = Number(process.env.BASE_PORT ?? 24100) + 90;
const STYLE = control ? "" : "#all{white-space:pre-wrap}";
/** What is copied, and the text that the page shows. */
const PAGES = [
  ["Dear Bob,<br>the build is red.<br>Can you look?", "Dear Bob,\nthe build is red.\nCan you look?"],
  ["<span>make all \\</span><br><span>DEBUG=1 install</span>", "make all \\\nDEBUG=1 install"],
  ["first part<br><br>second part", "first part\n\nsecond part"],
  ["<span class=line>cd old</span><br><span class=line>ls</span>", "cd old\nls"],
];

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const pageOf = (i) => `<!doctype html><style>${STYLE}</style><p>Chat<div id=all>${PAGES[i]?.[0]}</div><p>End`;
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
