// Ann posts while Bob is away. He opens the conversation by its address, as a link or a restored tab does.
// Its snapshot comes before the inbox, so nothing is marked as new, and all is then marked as read. With --control he clicks it in the inbox.
import { withPage } from "./browser.mjs";
import { control, run, until, within } from "./rig.mjs";

await run(async (federation) => {
  const [ann, bob] = [await federation.account("ann", "alpha.test"), await federation.account("bob", "alpha.test")];
  for (let i = 0; i < Number(process.env.OTHERS ?? 0); i++) await bob.create(`Other ${i}`);
  const id = await ann.create("Notes:", [bob]);
  return withPage(bob.urls[0], bob, async (page) => {
    let missed = 0;
    for (let round = 0; round < 10; round++) {
      await page.goto("/favicon.svg");
      await bob.api("PUT", `conversations/${id}/read`, { version: (await bob.api("GET", `conversations/${id}`)).version });
      await ann.api("POST", `conversations/${id}/messages`, { text: `Urgent ${round}` });
      await until("an unread message", async () => (await bob.api("GET", "conversations")).conversations[0].unread === 1);
      await page.goto(control ? "/" : `/#/${id}`);
      if (control) await page.locator(".entry.unread").click();
      const last = page.locator("main article", { hasText: `Urgent ${round}` });
      await last.waitFor();
      if (!(await within(3000, async () => (await last.locator(".tag", { hasText: "New" }).count()) > 0))) missed++;
    }
    if (missed > 0) return `in ${missed} of 10 openings the unread message was not marked as new`;
  });
}, 1);
