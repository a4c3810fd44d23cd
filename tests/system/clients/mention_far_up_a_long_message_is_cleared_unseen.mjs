// Bob looks at the end of a runbook of 200 lines. Alice mentions him in its first line, thousands of pixels above the screen. He gets no
// notice, and the mention is marked read at once. With --control that line is a message of its own.
import { chromium, using } from "../harness/pages.mjs";
import { control, run, sleep, within } from "../harness/rig.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const bob = await federation.account("bob", "beta.test");
  const steps = Array.from({ length: 200 }, (_, i) => `step ${i}`).join("\n");
  const id = await alice.create(control ? "Owner: " : `Owner: \n${steps}`, [bob]);
  if (control) await alice.api("POST", `conversations/${id}/messages`, { text: steps });
  return using(chromium(bob), async (page) => {
    await page.goto(`/#/${id}`);
    await page.box("article .line");
    await sleep(3000);
    const { version, messages } = await alice.api("GET", `conversations/${id}`);
    const edits = [{ position: 7, insert: "@bob", attributes: { mention: bob.address } }];
    await alice.api("PATCH", `conversations/${id}/messages/${messages[0].id}`, { version, edits });
    if (await within(5000, () => page.raw.getByText("mentioned you.").count())) return;
    const { top } = await page.box(".mention");
    const { mention } = await bob.api("GET", `conversations/${id}/attention`);
    if (top < 0 && !mention) return `the mention is ${Math.round(-top)} px above the screen, was not announced, and is marked read`;
  });
});
