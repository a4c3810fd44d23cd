// Bob's list has a conversation that he has never opened. While he is offline, Alice mentions him near its top. He clicks its row as
// the network returns. It opens at its end, and the mention is marked read though it was never on the screen.
// With --control he clicks once the list has been refreshed.
import { chromium, using } from "../harness/pages.mjs";
import { control, run, sleep, until } from "../harness/rig.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const bob = await federation.account("bob", "beta.test");
  const id = await alice.create("Plan", [bob]);
  const post = (body) => alice.api("POST", `conversations/${id}/messages`, body);
  const mention = async () => (await bob.api("GET", `conversations/${id}/attention`)).mention;
  for (let i = 0; i < 30; i++) await post({ text: `step ${i}\nand\nmore` });
  const parent = (await bob.api("GET", `conversations/${id}`)).messages[0].id;
  return using(chromium(bob), async (page) => {
    await page.goto("/");
    const row = page.raw.locator(`a[href*="${id}"]`).first();
    await row.waitFor();
    await sleep(1000);
    await page.raw.context().setOffline(true);
    await post({ parent, markdown: `[@bob](mention:${bob.address}) approve this` });
    await until("the mention", mention);
    await sleep(2000);
    if (!control) await row.click();
    await page.raw.context().setOffline(false);
    if (control) await sleep(4000).then(() => row.click());
    await page.box(".mention");
    await sleep(5000);
    const { top } = await page.box(".mention");
    if (top < 0 && !(await mention())) return `the mention is ${Math.round(-top)} px above the screen, and is marked read`;
  });
});
