// In Chromium, Alice copies a highlighted command and a host's name from a page whose lines are flex rows, and pastes them.
// "/srv/$APP/cache" is saved as "/srv/ $APP /cache", and "db-prod-7" as "db- prod -7". With --control the lines are blocks.
import { withPage } from "./browser.mjs";
import { control, run, show, sleep, until } from "./rig.mjs";

const line = (html) => `<span style="display:${control ? "block" : "flex"}">${html}</span>`;
const COMMAND = `<code>${line('<span>rm -rf /srv/</span><span style="color:blue">$APP</span><span>/cache</span>')}</code>`;

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const id = await alice.create("Notes");
  return withPage(alice.urls[0], alice, async (page) => {
    const source = await page.context().newPage();
    await source.setContent(`<p>Run</p>${COMMAND}${line("db-<mark>prod</mark>-7")}${line("max_<wbr>wal_<wbr>size")}<p>End</p>`);
    for (const key of ["Control+a", "Control+c"]) await source.keyboard.press(key);
    await page.bringToFront();
    await page.locator("a.entry").click();
    await page.locator("article .line", { hasText: "Notes" }).click();
    await sleep(300);
    for (const key of ["End", "Enter", "Control+v"]) await page.keyboard.press(key, { delay: 30 });
    const text = await until("the text", async () => (await alice.texts(id)).find((it) => it.includes("End")));
    if (!["/srv/$APP/cache", "db-prod-7", "max_wal_size"].every((it) => text.includes(it))) return `the host has ${show(text)}`;
  });
}, 1);
