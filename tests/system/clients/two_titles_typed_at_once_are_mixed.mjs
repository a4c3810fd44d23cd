// In Chromium, Alice and Bob name an untitled conversation at once, "Team lunch" and "Team party". Each key arrives
// before the other's next. The host saves "Team partylunch maeT", and neither is told.
// With --control Bob waits for her last key, and types over her title.
import { withPage } from "../harness/browser.mjs";
import { control, run, show, sleep } from "../harness/rig.mjs";

const [HERS, HIS] = ["Team lunch", "Team party"];

await run(async (federation) => {
  const [alice, bob] = await Promise.all(["alice", "bob"].map((name) => federation.account(name, "alpha.test")));
  const id = await alice.create("Start", [bob]);
  const inTitle = (account, act) =>
    withPage(account.urls[0], account, async (page) => {
      await page.goto(`/#/${id}`);
      await page.getByLabel("Title", { exact: true }).click();
      return act(page);
    });
  const type = (page, text) => page.keyboard.type(text, { delay: 250 });
  return inTitle(alice, (her) =>
    inTitle(bob, async (him) => {
      for (const [i, key] of [...HERS].entries()) {
        await type(her, key);
        if (!control) await type(him, HIS[i]);
      }
      if (control) {
        await sleep(2000);
        await him.keyboard.press("Control+a");
        await type(him, HIS);
      }
      await sleep(4500);
      const { title } = (await alice.api("GET", `conversations/${id}`)).attributes;
      const told = await Promise.all([her, him].map((page) => page.locator(".title-notice").count()));
      if (title !== HERS && title !== HIS) return `the title is ${show(title)}, and the pages show ${show(told)} notices`;
    }),
  );
}, 1);
