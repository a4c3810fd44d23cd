// Alice types patterns and code with two asterisks. Both are eaten, even if the word goes on after the second.
// With --control she types each between backticks.
import { chromium, using } from "../harness/pages.mjs";
import { control, run } from "../harness/rig.mjs";

const TEXTS = ["int *a,*b;", "f(*args,**kw)", "grep '.*foo.*' x", "OnCalendar=*-*-* 04:00", "logs-*-prod-*", "q=*:*", "C:\\*\\logs\\*.txt"];

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const id = await alice.create("Try");
  return using(chromium(alice), async (page) => {
    await page.enter(id);
    page.pauseMs = 20;
    for (const text of TEXTS) await page.keys("Enter", ...(control ? `\`${text}\`` : text));
    await page.saved();
    const lines = (await alice.texts(id))[0].split("\n").slice(1);
    return TEXTS.flatMap((text, i) => (lines[i] === text ? [] : `${text} became ${lines[i]}`)).join("  ");
  });
}, 1);
