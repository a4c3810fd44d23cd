// In Chromium, Alice types the crontab line "* * * * * backup.sh". The first star makes a bullet, and the other four vanish with no sign.
// Then she types "> 5 replicas" in a checklist item, which loses its box and the ">". With --control both lines start with a word.
import { withPage } from "./browser.mjs";
import { control, run, show, sleep, until } from "./rig.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const id = await alice.create("Plan");
  return withPage(alice.urls[0], alice, async (page) => {
    await page.locator("a.entry").click();
    await page.locator("article .line", { hasText: "Plan" }).click();
    await sleep(300);
    const word = control ? "use " : "";
    await page.keyboard.type(`\n* ${word}* * * * backup.sh\n\n[] ${word}> 5 replicas`, { delay: 30 });
    const text = await until("the text", async () => (await alice.texts(id)).find((it) => it.includes("replicas")));
    if (!text.includes("* * * * backup.sh") || !text.includes("> 5")) return `the host has ${show(text)}`;
  });
}, 1);
