// 120.1 in the web app. While the host is away, Bob types in one tab and removes Cat in another. He then types a secret in the first, and removes
// Dan there. All is held. His server gets a new leader. Cat should not be sent the secret. With --control the leader stays.
import { withPage } from "../harness/browser.mjs";
import { control, run, sleep, until } from "../harness/rig.mjs";
import { inPeople, openTab, says, type } from "../harness/tabs.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const [bob, cat, dan] = await Promise.all(["bob", "cat", "dan"].map((name) => federation.account(name, name === "bob" ? "beta.test" : "alpha.test")));
  const id = await alice.create("Notes", [bob, cat, dan]);
  const stream = await fetch(`${cat.urls[0]}/v1/conversations/${id}/events`, { headers: { Authorization: `Bearer ${cat.token}` } });
  const events = stream.text();
  return withPage(bob.urls[0], bob, async (first) => {
    const held = async (page) => (await sleep(1500), says(page, "Held by your server"));
    const remove = (page, { address }) => inPeople(page, () => page.getByRole("button", { name: `Remove ${address}` }).click());
    await first.goto(`/#/${id}`);
    await type(first, ":");
    await until("it is saved", async () => (await alice.texts(id))[0] === "Notes:");
    const second = await openTab(first.context(), id);
    federation.relay("SIGSTOP");
    await type(first, " ok");
    await held(first);
    await remove(second, cat);
    await held(second);
    await type(first, "");
    await first.keyboard.insertText("SECRET");
    await remove(first, dan);
    await held(first);
    if (!control) for (const node of [0, 1, 2]) await federation.admin("beta.test", "POST", "step-down", undefined, node);
    await sleep(3000);
    federation.relay("SIGCONT");
    await until("the secret is saved", async () => (await alice.texts(id)).join().includes("SECRET"));
    if ((await events).includes("SECRET")) return "Cat was sent the secret";
  });
});
