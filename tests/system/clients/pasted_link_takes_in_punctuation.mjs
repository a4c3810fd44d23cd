// In Chromium, Alice pastes https://example.org/issues/412 and types "- it fails", ":-)" or "...and more" after it.
// The links lead to .../412-, .../412:- and .../412...and. With --control she types a space first.
import { withPage } from "../harness/browser.mjs";
import { control, run, show, sleep, until } from "../harness/rig.mjs";

const LINK = "https://example.org/issues/412";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const id = await alice.create("See");
  return withPage(alice.urls[0], alice, async (page) => {
    await page.context().grantPermissions(["clipboard-read", "clipboard-write"]);
    await page.locator("a.entry").click();
    await page.locator("article .line", { hasText: "See" }).click();
    await sleep(300);
    await page.evaluate((it) => navigator.clipboard.writeText(it), LINK);
    for (const words of ["- it fails", ":-)", "...and more"]) {
      for (const key of ["End", "Enter", "Control+v"]) await page.keyboard.press(key, { delay: 60 });
      await page.keyboard.type(control ? ` ${words}` : words, { delay: 30 });
    }
    await until("the text", async () => (await alice.texts(id))[0].endsWith("more"));
    const [{ spans }] = (await alice.api("GET", `conversations/${id}`)).messages;
    const links = spans.flatMap(({ attributes }) => attributes?.link ?? []);
    if (links.some((link) => link !== LINK)) return `the links lead to ${show(links)}`;
  });
}, 1);
