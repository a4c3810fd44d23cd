// Bob opens a conversation whose last message holds a password. Ann deletes that message. It leaves his conversation,
// but the inbox beside it shows the password for as long as he stays there. With --control he has only the inbox open.
import { chromium, using } from "../harness/pages.mjs";
import { control, run, sleep, until, within } from "../harness/rig.mjs";
import { must, textOf } from "../harness/situations.mjs";

await run(async (federation) => {
  const [ann, bob] = [await federation.account("ann", "alpha.test"), await federation.account("bob", "alpha.test")];
  const id = await ann.create("Hello", [bob]);
  const { message, version } = await must(ann, "POST", `conversations/${id}/messages`, { text: "the password is hunter2" });
  return using(chromium(bob), async (page) => {
    const isIn = async (part) => (await textOf(page, part)).includes("hunter2");
    await page.goto(control ? "/" : `/#/${id}`);
    await until("the page", async () => (await isIn("nav")) && (control || (await isIn("main"))));
    await sleep(5000);
    await must(ann, "DELETE", `conversations/${id}/messages/${message}?version=${version}`);
    await until("the message to go", async () => !(await isIn("main")));
    if (await within(65_000, async () => !(await isIn("nav")), 500)) return;
    const { snippet } = await must(bob, "GET", `conversations/${id}/entry`);
    return `65 s after the deletion Bob's inbox still shows "the password is hunter2"; his server's entry says "${snippet}"`;
  });
}, 1);
