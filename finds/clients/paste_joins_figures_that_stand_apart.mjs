// In Chromium, Alice copies flex rows in which 12 and 3 stand well apart, and pastes them. Each is saved as "123".
// With --control the rows have a gap too.
import { withPage } from "./browser.mjs";
import { control, run, show, sleep, until } from "./rig.mjs";

const row = (html, style = "") => `<div style="display:flex;${control ? "gap:8px;" : ""}${style}">${html}</div>`;
const cells = (style) => `<span style="${style}">12</span><span style="${style}">3</span>`;
const ROWS = {
  padding: row(cells("padding-inline:16px")),
  spacer: row('<span>12</span><span style="flex:1"></span><span>3</span>'),
  icon: row('<span>12</span><svg width="24" height="16"><circle r="6" cx="12" cy="8"/></svg><span>3</span>'),
  text: row('12<span style="margin-left:auto">3</span>'),
  preserved: row(cells("width:90px"), "white-space:pre-wrap"),
};

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const id = await alice.create("Notes");
  return withPage(alice.urls[0], alice, async (page) => {
    const source = await page.context().newPage();
    const rows = Object.entries(ROWS).map(([name, html]) => `<p>${name}</p>${html}`);
    await source.setContent(`${rows.join("")}<p>End</p>`);
    for (const key of ["Control+a", "Control+c"]) await source.keyboard.press(key);
    await page.bringToFront();
    await page.locator("a.entry").click();
    await page.locator("article .line", { hasText: "Notes" }).click();
    await sleep(300);
    for (const key of ["End", "Enter", "Control+v"]) await page.keyboard.press(key, { delay: 30 });
    const text = await until("the text", async () => (await alice.texts(id)).find((it) => it.includes("End")));
    if (text.includes("123")) return `the host has ${show(text)}`;
  });
}, 1);
