// In Chromium, Alice pastes https://example.org/issues/412, presses Backspace and types 3.
// The message reads .../issues/413, but its link leads to .../issues/41. With --control she corrects the middle digit.
import { withPage } from "../harness/browser.mjs";
import { control, run, show, sleep, until } from "../harness/rig.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const id = await alice.create("See ");
  return withPage(alice.urls[0], alice, async (page) => {
    await page.context().grantPermissions(["clipboard-read", "clipboard-write"]);
    await page.locator("a.entry").click();
    await page.locator("article .line", { hasText: "See" }).click();
    await sleep(300);
    await page.evaluate(() => navigator.clipboard.writeText("https://example.org/issues/412"));
    for (const key of ["End", "Control+v", ...(control ? ["ArrowLeft"] : []), "Backspace", "3", "End"]) await page.keyboard.press(key, { delay: 60 });
    await page.keyboard.type(" today");
    await until("the text", async () => (await alice.texts(id))[0].endsWith("today"));
    await sleep(1500);
    const [{ text, spans = [] }] = (await alice.api("GET", `conversations/${id}`)).messages;
    const links = spans.flatMap(({ attributes }) => attributes?.link ?? []);
    if (links.some((link) => text !== `See ${link} today`)) return `the host has ${show(text)}, with a link to ${show(links)}`;
  });
}, 1);
