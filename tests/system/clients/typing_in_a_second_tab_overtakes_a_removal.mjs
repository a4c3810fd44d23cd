// While the host is away, Bob types a sentence in the web app, removes Cat, and is told "Held by your server". He types a secret in a second tab.
// Cat, who has the conversation open, should not be sent it. With --control he types it in the same tab.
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
    await page.goto(`/#/${id}`);
    await type(page, ":");
    await until("it is saved", async () => (await alice.texts(id))[0] === "Notes:");
    await federation.kill("alpha.test");
    await page.keyboard.type(" The pool was full from ten to eleven, and we have raised its limit. ", { delay: 200 });
    await inPeople(page, () => page.getByRole("button", { name: `Remove ${cat.address}` }).click());
    await sleep(1000);
    await says(page, "Held by your server");
    if (!control) page = await openTab(page.context(), id);
    await sleep(3000);
    await type(page, "");
    await page.keyboard.insertText("SECRET");
    await sleep(1000);
    await says(page, "Held by your server");
    await federation.start("alpha.test");
    await until("the secret is saved", async () => (await alice.texts(id)).join().includes("SECRET"));
    if ((await events).includes("SECRET")) return "Cat was sent the secret";
  });
});
