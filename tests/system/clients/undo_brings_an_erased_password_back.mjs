// Bob deletes a password from Ann's message, and Ann then erases the message, with its history. "This cannot be undone", says the dialog.
// Bob's caret is still in it. He presses Ctrl+Z once, and the erased password is saved again, for everyone. With --control he does not.
import { chromium, using } from "../harness/pages.mjs";
import { control, run, show, sleep, until } from "../harness/rig.mjs";
import { must, textOf } from "../harness/situations.mjs";

await run(async (federation) => {
  const [ann, bob] = [await federation.account("ann", "alpha.test"), await federation.account("bob", "alpha.test")];
  const id = await ann.create("the password is hunter2", [bob]);
  const [message] = (await must(ann, "GET", `conversations/${id}`)).messages;
  return using(chromium(bob), async (page) => {
    await page.enter(id);
    await page.press("Control+Backspace");
    await until("the deletion", async () => (await ann.texts(id))[0] === "the password is ");
    await page.saved();
    await must(ann, "POST", `conversations/${id}/erasure/messages`, { confirm: id, messages: [message.id] });
    await until("the erasure to show", async () => !(await textOf(page, "main")).includes("password"));
    await sleep(2000);
    if (!control) await page.press("Control+z");
    await sleep(3000);
    const texts = await ann.texts(id);
    if (texts.join().includes("hunter2")) return `after the erasure the conversation reads ${show(texts)}`;
  });
}, 1);
