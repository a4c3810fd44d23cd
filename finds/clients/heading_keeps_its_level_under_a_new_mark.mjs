// In Chromium, Alice types "## " at the start of a first-level heading. It stays one, and reads "## Steps". With --control the line is plain.
import { withPage } from "./browser.mjs";
import { control, run, show, sleep, until } from "./rig.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const id = await alice.create();
  await alice.api("POST", `conversations/${id}/messages`, { spans: [{ text: "Plan" }, { text: "\n", attributes: control ? {} : { line: "h1" } }, { text: "Steps" }] });
  return withPage(alice.urls[0], alice, async (page) => {
    await page.locator("a.entry").click();
    await page.locator("article .line", { hasText: "Steps" }).click();
    await sleep(300);
    for (const key of ["Home", "#", "#", "Space", "End", ":"]) await page.keyboard.press(key, { delay: 60 });
    await until("the text", async () => (await alice.texts(id))[0].endsWith(":"));
    const [{ spans }] = (await alice.api("GET", `conversations/${id}`)).messages;
    if (spans[1].attributes.line !== "h2") return `the host has ${show(spans)}`;
  });
}, 1);
