// Bob opens a conversation of 60 people, whose last message holds a password. Ann erases that message. It leaves his conversation,
// but the inbox beside it shows the password for as long as he stays there. With --control the conversation has 10 people.
import { chromium, using } from "../harness/pages.mjs";
import { control, run, sleep, until, within } from "../harness/rig.mjs";
import { must, textOf } from "../harness/situations.mjs";

await run(async (federation) => {
  const [ann, bob] = [await federation.account("ann", "alpha.test"), await federation.account("bob", "alpha.test")];
  const names = Array.from({ length: control ? 8 : 58 }, (_, i) => `person${i}`);
  await federation.admin("alpha.test", "POST", "accounts", names.map((name) => ({ name, token: `${name}.${"t".repeat(24)}` })));
  const people = [bob.address, ...names.map((name) => `${name}@alpha.test`)].map((address) => ({ address, role: "editor" }));
  const { conversation: id } = await must(ann, "POST", "conversations", { title: "Incident", text: "Hello", participants: people });
  const { message } = await must(ann, "POST", `conversations/${id}/messages`, { text: "the password is hunter2" });
  return using(chromium(bob), async (page) => {
    const isIn = async (part) => (await textOf(page, part)).includes("hunter2");
    await page.goto(`/#/${id}`);
    await until("the page", async () => (await isIn("nav")) && (await isIn("main")));
    await sleep(5000);
    await must(ann, "POST", `conversations/${id}/erasure/messages`, { confirm: id, messages: [message] });
    await until("the message to go", async () => !(await isIn("main")));
    if (await within(65_000, async () => !(await isIn("nav")), 500)) return;
    const { snippet } = await must(bob, "GET", `conversations/${id}/entry`);
    return `65 s after the erasure Bob's inbox still shows "the password is hunter2"; his server's entry says "${snippet}"`;
  });
}, 1);
