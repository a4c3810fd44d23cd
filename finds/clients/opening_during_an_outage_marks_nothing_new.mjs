// Bob's page has lost its connection, and Ann posts. He clicks the conversation, which opens once the connection is back.
// The sidebar's entry is still the old one then, so nothing is marked as new, and all is marked as read.
// With --control he clicks once the sidebar has caught up.
import { withPage } from "./browser.mjs";
import { control, run, sleep, until, within } from "./rig.mjs";

const ROUNDS = 5;

await run(async (federation) => {
  const [ann, bob] = [await federation.account("ann", "alpha.test"), await federation.account("bob", "alpha.test")];
  const id = await ann.create("Notes:", [bob]);
  const unread = async () => (await bob.api("GET", "conversations")).conversations[0].unread;
  return withPage(bob.urls[0], bob, async (page) => {
    const context = page.context();
    let linked = true;
    const sockets = [];
    await context.routeWebSocket(/./, (socket) => {
      if (!linked) return void socket.close();
      socket.connectToServer();
      sockets.push(socket);
    });
    const entry = page.locator(`a[href="#/${id}"]`).first();
    let missed = 0;
    for (let round = 0; round < ROUNDS; round++) {
      await bob.api("PUT", `conversations/${id}/read`, { version: (await bob.api("GET", `conversations/${id}`)).version });
      await page.goto("/favicon.svg");
      await page.goto("/");
      await entry.waitFor();
      await sleep(2000);
      linked = false;
      await context.setOffline(true);
      for (const socket of sockets.splice(0)) await socket.close().catch(() => {});
      await ann.api("POST", `conversations/${id}/messages`, { text: `Urgent ${round}` });
      await until("an unread message", async () => (await unread()) === 1);
      if (!control) await entry.click();
      await sleep(1000);
      linked = true;
      await context.setOffline(false);
      if (control) await page.locator(".entry.unread").click();
      const last = page.locator("main article", { hasText: `Urgent ${round}` });
      await last.waitFor();
      const isMarked = await within(3000, async () => (await last.locator(".tag", { hasText: "New" }).count()) > 0);
      await until("the read mark", async () => (await unread()) === 0);
      if (!isMarked) missed++;
    }
    if (missed > 0) return `in ${missed} of ${ROUNDS} openings the unread message was not marked as new, and then counted as read`;
  });
}, 1);
