// In Chromium, Alice pastes https://example.org/issues/412, presses Backspace, types 3, undoes that and types 4.
// The message reads .../issues/414, but its link leads to .../issues/41. With --control she takes the 3 back with Backspace.
import { withPage } from "./browser.mjs";
import { control, run, show, sleep, until } from "./rig.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const id = await alice.create("See ");
  return withPage(alice.urls[0], alice, async (page) => {
    await page.context().grantPermissions(["clipboard-read", "clipboard-write"]);
    await page.locator("a.entry").click();
    await page.locator("article .line", { hasText: "See" }).click();
    await sleep(300);
    await page.evaluate(() => navigator.clipboard.writeText("https://example.org/issues/412"));
    for (const key of ["End", "Control+v", "Backspace", "3", control ? "Backspace" : "Control+z"]) await page.keyboard.press(key, { delay: 60 });
    await page.keyboard.type("4 today", { delay: 30 });
    await until("the text", async () => (await alice.texts(id))[0].endsWith("today"));
    const [{ text, spans }] = (await alice.api("GET", `conversations/${id}`)).messages;
    const links = spans.flatMap(({ attributes }) => attributes?.link ?? []);
    if (links.some((link) => text !== `See ${link} today`)) return `the host has ${show(text)}, with a link to ${show(links)}`;
  });
}, 1);
