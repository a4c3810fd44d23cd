// In Chromium, Alice copies figures and commands from a page that lays them out with flex and grid, and pastes them.
// "db1", "12" and "3" are saved as "db1123", and two commands as one. With --control the page has a table and a plain code block.
import { withPage } from "./browser.mjs";
import { control, run, show, sleep, until } from "./rig.mjs";

const FIGURES = control
  ? "<table><tr><td>db1</td><td>12</td><td>3</td></tr></table>"
  : '<div style="display:flex;gap:2em"><span>db1</span><span>12</span><span>3</span></div>';
const COMMANDS = `<pre><code${control ? "" : ' style="display:grid"'}><span>cd /tmp/cache</span>\n<span>make clean</span></code></pre>`;

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const id = await alice.create("Notes");
  return withPage(alice.urls[0], alice, async (page) => {
    const source = await page.context().newPage();
    await source.setContent(`<p>Errors</p>${FIGURES}${COMMANDS}<p>End</p>`);
    for (const key of ["Control+a", "Control+c"]) await source.keyboard.press(key);
    await page.bringToFront();
    await page.locator("a.entry").click();
    await page.locator("article .line", { hasText: "Notes" }).click();
    await sleep(300);
    for (const key of ["End", "Enter", "Control+v"]) await page.keyboard.press(key, { delay: 30 });
    const text = await until("the text", async () => (await alice.texts(id)).find((it) => it.includes("End")));
    if (!/db1\W+12\W+3/.test(text) || !text.includes("cache\nmake")) return `the host has ${show(text)}`;
  });
}, 1);
