// In Firefox, Alice copies commands from a page whose style sheet keeps their lines. Firefox puts
// no computed styles on the clipboard, so the commands are saved as one line.
// With --control the commands are in a plain <pre>.
import http from "node:http";
import { firefox, using } from "../harness/pages.mjs";
import { control, run, show } from "../harness/rig.mjs";

const PORT = Number(process.env.BASE_PORT ?? 24100) + 90;
const COMMANDS = "rm -r build\n  ls src";
const STYLE = "<style>.log{white-space:pre-wrap} .line{display:block}</style>";
const PAGES = control
  ? [`<pre>${COMMANDS}</pre>`]
  : [`<div class=log>${COMMANDS}</div>`, "<pre><span class=line>rm -r build</span><span class=line>  ls src</span></pre>", "<table><tr><td class=log>rm -r build<tr><td class=log>  ls src</table>"];

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  http.createServer(({ url }, answer) => answer.setHeader("Content-Type", "text/html").end(`${STYLE}<p>Runbook<div id=all>${PAGES[url.slice(1)]}</div><p>End`)).listen(PORT, "127.0.0.1");
  return using(firefox(alice), async (page) => {
    const wrong = [];
    for (const i of PAGES.keys()) {
      const id = await alice.create("Run:");
      await page.goto(`http://127.0.0.1:${PORT}/${i}`);
      await page.click(5, 5);
      await page.evaluate("getSelection().selectAllChildren(window.all)");
      await page.keys("Control+c");
      await page.enter(id);
      await page.keys("Enter", "Control+v");
      await page.saved();
      const [text] = await alice.texts(id);
      if (text !== `Run:\n${COMMANDS}`) wrong.push(show(text));
    }
    return wrong.join("; ");
  });
}, 1);
