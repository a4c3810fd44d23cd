// Bob has a conversation's playback open. Ann erases a message with a password, and then the whole conversation.
// Both are to leave "every screen at once", but his page shows all of it, and can still play it. With --control he has the conversation itself open.
import { chromium, using } from "../harness/pages.mjs";
import { control, run, until, within } from "../harness/rig.mjs";
import { must, textOf } from "../harness/situations.mjs";

await run(async (federation) => {
  const [ann, bob] = [await federation.account("ann", "alpha.test"), await federation.account("bob", "alpha.test")];
  const id = await ann.create("Hello", [bob]);
  const { message } = await must(ann, "POST", `conversations/${id}/messages`, { text: "the password is hunter2" });
  return using(chromium(bob), async (page) => {
    const shows = async (words) => (await textOf(page, "main")).includes(words);
    const loses = (words) => within(30_000, async () => !(await shows(words)), 500);
    await page.goto(control ? `/#/${id}` : `/#/${id}?history=1`);
    await until("the page", () => shows("hunter2"));
    const wrong = [];
    await must(ann, "POST", `conversations/${id}/erasure/messages`, { confirm: id, messages: [message] });
    if (!(await loses("hunter2"))) wrong.push("the erased message");
    await must(ann, "POST", `conversations/${id}/erasure`, { confirm: id });
    if (!(await loses("Hello"))) wrong.push("the erased conversation");
    if (wrong.length > 0) return `30 s later, Bob's page still shows ${wrong.join(" and ")}`;
  });
}, 1);
