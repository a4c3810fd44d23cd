// In Firefox, Alice copies two steps of a numbered list, and they are saved as bullets. Firefox gives the page the same data as for two
// bullets. With --control she copies the whole list.
// Tags: known issue
import http from "node:http";
import { firefox, using } from "../harness/pages.mjs";
import { control, run, show } from "../harness/rig.mjs";

const PORT = Number(process.env.BASE_PORT ?? 24100) + 90;
const PAGE = "<p>Runbook<div id=all><ol><li id=from>stop<li id=to>drain<li>start</ol></div><p>End";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const id = await alice.create("Run:");
  http.createServer((_, answer) => answer.setHeader("Content-Type", "text/html").end(PAGE)).listen(PORT, "127.0.0.1");
  return using(firefox(alice), async (page) => {
    await page.goto(`http://127.0.0.1:${PORT}/`);
    await page.click(5, 5);
    await page.evaluate(control ? "getSelection().selectAllChildren(window.all)" : "getSelection().setBaseAndExtent(from.firstChild, 0, to.firstChild, 5)");
    await page.keys("Control+c");
    await page.enter(id);
    await page.keys("Enter", "Control+v");
    await page.saved();
    const [{ spans }] = (await alice.api("GET", `conversations/${id}`)).messages;
    const kinds = spans.flatMap((it) => it.attributes?.line ?? []);
    if (!kinds.includes("number")) return `the steps are saved as ${show(kinds)}`;
  });
}, 1);
