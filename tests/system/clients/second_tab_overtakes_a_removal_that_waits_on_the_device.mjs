// While the host is away, Bob makes Cat a reader and then removes her. The removal waits in its tab for the first change's answer. He types a
// secret in a second tab, which sends it at once, so Cat is sent it. With --control he types it in the same tab.
import { withPage } from "../harness/browser.mjs";
import { control, run, sleep, until } from "../harness/rig.mjs";
import { inPeople, openTab, says, type } from "../harness/tabs.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const cat = await federation.account("cat", "beta.test");
  const bob = await federation.account("bob", "beta.test");
  const id = await alice.create("Notes", [bob, cat]);
  const stream = await fetch(`${cat.urls[0]}/v1/conversations/${id}/events`, { headers: { Authorization: `Bearer ${cat.token}` } });
  const events = stream.text();
  return withPage(bob.urls[0], bob, async (page) => {
    // Without some distance to his server, the removal sometimes wins the race.
    await page.context().routeWebSocket(/./, (socket) => {
      const server = socket.connectToServer();
      socket.onMessage((frame) => setTimeout(() => server.send(frame), 300));
    });
    await page.goto("/favicon.svg");
    await page.goto(`/#/${id}`);
    await type(page, ":");
    await until("it is saved", async () => (await alice.texts(id))[0] === "Notes:");
    federation.relay("SIGSTOP");
    await inPeople(page, async () => {
      await page.getByLabel(`Role of ${cat.address}`).selectOption("reader");
      await says(page, "Held by your server");
      await page.getByRole("button", { name: `Remove ${cat.address}` }).click();
    });
    await sleep(1000);
    if (!control) page = await openTab(page.context(), id);
    await sleep(3000);
    await type(page, "");
    await page.keyboard.insertText("SECRET");
    await sleep(2000);
    federation.relay("SIGCONT");
    await until("the secret is saved", async () => (await alice.texts(id)).join().includes("SECRET"));
    if ((await events).includes("SECRET")) return "Cat was sent the secret";
  });
});
