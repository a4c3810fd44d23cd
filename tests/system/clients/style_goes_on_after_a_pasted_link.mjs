// In Chromium, Alice types ~~, pastes an address, and types "~~ use the new runbook". Those words are struck out too.
// With --control she types a word after the address.
import { withPage } from "../harness/browser.mjs";
import { control, run, show, sleep, until } from "../harness/rig.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const id = await alice.create("See");
  return withPage(alice.urls[0], alice, async (page) => {
    await page.context().grantPermissions(["clipboard-read", "clipboard-write"]);
    await page.locator("a.entry").click();
    await page.locator("article .line", { hasText: "See" }).click();
    await sleep(300);
    await page.evaluate(() => navigator.clipboard.writeText("https://example.org/old"));
    for (const key of ["End", "Enter", "~", "~", "Control+v"]) await page.keyboard.press(key, { delay: 60 });
    await page.keyboard.type(`${control ? " there" : ""}~~ use the new runbook`, { delay: 30 });
    await until("the text", async () => (await alice.texts(id))[0].endsWith("runbook"));
    const [{ spans }] = (await alice.api("GET", `conversations/${id}`)).messages;
    if (spans.at(-1).attributes?.strike) return `the host has ${show(spans)}`;
  });
}, 1);
