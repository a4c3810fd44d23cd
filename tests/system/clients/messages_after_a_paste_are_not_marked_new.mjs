// While Bob is away, Ann pastes three messages of 100,000 letters and then posts two short ones. The app reads one page of
// changes, which ends at 256 KiB, so the short ones are not marked as new. With --control the pastes have 100 letters.
import { withPage } from "../harness/browser.mjs";
import { control, run, until, within } from "../harness/rig.mjs";

await run(async (federation) => {
  const [ann, bob] = [await federation.account("ann", "alpha.test"), await federation.account("bob", "alpha.test")];
  const id = await ann.create("Notes:", [bob]);
  await bob.api("PUT", `conversations/${id}/read`, { version: 1 });
  const paste = "word ".repeat(control ? 20 : 20_000);
  for (const text of [paste, paste, paste, "Please answer today", "It is urgent"]) await ann.api("POST", `conversations/${id}/messages`, { text });
  await until("five unread messages", async () => (await bob.api("GET", "conversations")).conversations[0].unread === 5);
  return withPage(bob.urls[0], bob, async (page) => {
    await page.locator(".entry.unread").click();
    await page.locator("main .tag", { hasText: "New" }).or(page.getByText("It is urgent")).first().waitFor();
    const last = page.locator("main article", { hasText: "It is urgent" });
    const marked = await within(15_000, async () => {
      await page.locator("main article").last().evaluate((it) => it.scrollIntoView({ block: "end" }));
      return (await last.locator(".tag", { hasText: "New" }).count()) > 0;
    }, 300);
    if ((await last.count()) === 0) throw new Error("the last message was never shown");
    if (!marked) return "the last of five unread messages is not marked as new";
  });
}, 1);
