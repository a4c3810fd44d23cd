// Bob begins a message, empties it, and turns to another tab for over 30 s. Ann writes into that message, and it is saved.
// Bob's hidden tab is then closed. It still takes the message for empty and unused, and deletes it. With --control the tab is not hidden.
import { chromium, using } from "../harness/pages.mjs";
import { control, run, show, sleep, until } from "../harness/rig.mjs";
import { must, setHidden } from "../harness/situations.mjs";

await run(async (federation) => {
  const [ann, bob] = [await federation.account("ann", "alpha.test"), await federation.account("bob", "alpha.test")];
  const id = await ann.create("Hello", [bob]);
  const read = () => must(ann, "GET", `conversations/${id}`);
  return using(chromium(bob), async (page) => {
    await page.enter(id);
    await page.keys("Control+Enter", "x", "Backspace");
    await until("the empty message", async () => (await ann.texts(id))[1] === "");
    await page.saved();
    if (!control) await setHidden(page, true), await sleep(33_000);
    const { version, messages } = await read();
    await must(ann, "PATCH", `conversations/${id}/messages/${messages[1].id}`, { version, text: "Ann's words" });
    await sleep(3000);
    await page.goto("/favicon.svg");
    await page.goto("/"); // His next page sends what that one left.
    await sleep(6000);
    const { deleted, text } = (await read()).messages[1];
    if (deleted) return `Bob's page deleted the message that held ${show(text)}, 3 s after that was saved`;
  });
}, 1);
