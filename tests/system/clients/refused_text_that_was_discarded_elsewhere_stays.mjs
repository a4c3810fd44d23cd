// Bob's laptop is refused, and the page on his desk says so. He discards the text from elsewhere. The page goes on saying
// "Not all saved". With --control it is reloaded.
import { chromium, using } from "../harness/pages.mjs";
import { append, control, run, sleep, until, within } from "../harness/rig.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const bob = await federation.account("bob", "beta.test");
  const id = await alice.create("Plan", [bob]);
  return using(chromium(bob), async (page) => {
    await page.enter(id);
    const laptop = bob.client();
    const conversation = laptop.open(id);
    const message = await until("the conversation", () => conversation.document.messages[0]);
    laptop.link.cut();
    append(conversation, message, " written on the train");
    await alice.api("PUT", `conversations/${id}/participants/${bob.address}?wait=30`, { role: "reader" });
    await sleep(2000);
    laptop.link.mend();
    await until("the notice", async () => (await page.status()) === "Not all saved", 20_000);
    laptop.close();
    await sleep(6000);
    const [kept] = (await bob.api("GET", "refused")).refused;
    await bob.api("DELETE", `refused/${kept.id}`);
    await until("it to be gone", async () => (await bob.api("GET", "refused")).refused.length === 0, 5000);
    if (control) await page.raw.reload(), await sleep(3000);
    if (!(await within(20_000, async () => (await page.status()) === "Saved"))) return `his server lists no refused text, and 20 s later his page says "${await page.status()}"`;
  });
});
