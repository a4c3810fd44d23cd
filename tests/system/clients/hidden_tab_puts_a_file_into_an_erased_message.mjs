// Bob attaches a file to a message, and turns to another tab while it uploads. After 30 s Ann erases that message.
// When the upload ends, the hidden tab adds the file unasked, which brings the message back. With --control the tab is not hidden, and asks.
import { chromium, using } from "../harness/pages.mjs";
import { control, run, show, sleep, until } from "../harness/rig.mjs";
import { must, setHidden, textOf } from "../harness/situations.mjs";

await run(async (federation) => {
  const [ann, bob] = [await federation.account("ann", "alpha.test"), await federation.account("bob", "alpha.test")];
  const id = await ann.create("Put the payroll here", [bob]);
  const [message] = (await must(ann, "GET", `conversations/${id}`)).messages;
  return using(chromium(bob), async (page) => {
    let finish;
    const finished = new Promise((resolve) => (finish = resolve));
    await page.raw.route(/\/files\?/, (route) => finished.then(() => route.continue())); // A slow upload.
    await page.enter(id);
    const choosing = page.raw.waitForEvent("filechooser");
    await page.raw.getByRole("button", { name: "Attach files" }).click();
    await (await choosing).setFiles({ name: "payroll.txt", mimeType: "text/plain", buffer: Buffer.from("a") });
    await page.raw.getByRole("button", { name: "Cancel payroll.txt" }).waitFor();
    if (!control) await setHidden(page, true), await sleep(33_000);
    await must(ann, "POST", `conversations/${id}/erasure/messages`, { confirm: id, messages: [message.id] });
    await sleep(3000);
    finish();
    const isAdded = async () => (await ann.texts(id)).join().includes("\ufffc");
    await until("the upload to end", async () => (await isAdded()) || (await textOf(page, "body")).includes("Try again"));
    if (await isAdded()) return `the erased message is back, with the file: ${show(await ann.texts(id))}`;
  });
}, 1);
