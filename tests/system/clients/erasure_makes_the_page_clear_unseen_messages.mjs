// Bob has 60 unread messages, of which the first mentions him. Ann erases a later message, and Bob then opens the conversation.
// His page finds nothing new before the erasure, so it opens at the end and marks everything as read, with the mention that he never saw.
// With --control Ann only deletes her message.
import { chromium, using } from "../harness/pages.mjs";
import { control, run, show, sleep, until } from "../harness/rig.mjs";
import { must } from "../harness/situations.mjs";

await run(async (federation) => {
  const [ann, bob] = [await federation.account("ann", "alpha.test"), await federation.account("bob", "alpha.test")];
  const id = await ann.create("Hello", [bob]);
  const C = `conversations/${id}`;
  await must(bob, "PUT", `${C}/read`, { version: 1 });
  await must(ann, "POST", `${C}/messages`, { markdown: `[@bob](mention:${bob.address}) please sign off` });
  for (let i = 1; i < 60; i++) await must(ann, "POST", `${C}/messages`, { text: `Note ${i}\nwith a second line` });
  const { message, version } = await must(ann, "POST", `${C}/messages`, { text: "the password is hunter2" });
  return using(chromium(bob), async (page) => {
    if (control) await must(ann, "DELETE", `${C}/messages/${message}?version=${version}`);
    else await must(ann, "POST", `${C}/erasure/messages`, { confirm: id, messages: [message] });
    const before = await must(bob, "GET", `${C}/entry`);
    if (!before.mentioned || before.unread < 60) throw new Error(show(before));
    await page.goto(`/#/${id}`);
    await until("the conversation", () => page.evaluate(`document.querySelectorAll("article").length > 10`));
    await sleep(8000);
    const onScreen = await page.evaluate(`[...document.querySelectorAll("article:not(.draft)")]
      .filter((it) => it.getBoundingClientRect().bottom > 0 && it.getBoundingClientRect().top < innerHeight).map((it) => it.querySelector(".line")?.innerText)`);
    const { unread, mentioned } = await must(bob, "GET", `${C}/entry`);
    console.log(`on the screen: ${onScreen[0]} to ${onScreen.at(-1)}; unread: ${unread}; mentioned: ${mentioned}`);
    if (unread < 60 - onScreen.length) return `${onScreen.length} messages were on the screen, and ${unread} of 60 are still unread; the mention is ${mentioned ? "kept" : "cleared"}`;
  });
}, 1);
