// Bob's laptop types offline, and Alice makes him a reader. The laptop comes back, is refused at once, and is shut. The page that is
// open on his desk must say "Not all saved", which is promised for "any of your devices". With --control that page is reloaded.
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
    await until("the refusal", async () => (await bob.api("GET", "refused")).refused.length > 0, 20_000);
    laptop.close();
    if (control) await page.raw.reload();
    if (!(await within(20_000, async () => (await page.status()) === "Not all saved"))) return `his server lists refused text, and 20 s later his page says "${await page.status()}"`;
  });
});
