// Bob has read a conversation, and Alice posts in it again. He opens it by its link, in a new tab: nothing is marked as new,
// and it counts as read. With --control he opens it from the inbox.
import { withPage } from "./browser.mjs";
import { control, run, sleep, until, within } from "./rig.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const bob = await federation.account("bob", "beta.test");
  return withPage(bob.urls[0], bob, async (start) => {
    const context = start.context();
    await start.close();
    for (let i = 1; i <= 3; i++) {
      const id = await alice.create("Plans", [bob]);
      const unread = async () => (await bob.api("GET", "unread")).messages;
      await bob.api("PUT", `conversations/${id}/read`, { version: 1 });
      await alice.api("POST", `conversations/${id}/messages`, { text: "Please answer today" });
      await until("one unread message", async () => (await unread()) === 1);
      await sleep(2500);
      const page = await context.newPage();
      await page.goto(control ? "/" : `/#/${id}`);
      if (control) await page.locator(".entry.unread").click();
      const message = page.locator("article", { hasText: "Please answer" });
      await message.waitFor();
      const marked = await within(8000, () => message.locator(".tag", { hasText: "New" }).count());
      await until("the read mark", async () => (await unread()) === 0);
      if (!marked) return `try ${i}: the unread message was never marked as new, and now counts as read`;
      await page.close();
    }
  });
});
