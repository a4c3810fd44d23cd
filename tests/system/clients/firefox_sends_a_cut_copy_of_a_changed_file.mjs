// In Firefox, Bob attaches a file while his server is away. The page says "It stays on this device". He works on, and saves
// the original again. When the server is back, the message gets the NEW file cut to the OLD length, under "Saved".
// With --control he leaves the original alone.
import fs from "node:fs";
import path from "node:path";
import { firefox, using } from "../harness/pages.mjs";
import { control, run, show, sleep, temp, until, within } from "../harness/rig.mjs";

const FIRST = "Total: 900 euros\n";
const SECOND = process.argv.includes("--shorter") ? "Total: 9\n" : "Total: 1,250,000 euros\n";
const original = path.join(temp, "offer.txt");
fs.writeFileSync(original, FIRST);

/** The bytes of the first file in the conversation, once there is one. */
async function attached(account, id) {
  const digest = show(await account.api("GET", `conversations/${id}`)).match(/"file":"([0-9a-f]{64})"/)?.[1];
  const headers = { Authorization: `Bearer ${account.token}` };
  return digest && (await fetch(`${account.urls[0]}/v1/conversations/${id}/files/${digest}`, { headers })).text();
}

await run(async (federation) => {
  const bob = await federation.account("bob", "alpha.test");
  const id = await bob.create("Agenda");
  return using(firefox(bob), async (page) => {
    const notice = () => page.evaluate('document.querySelector(".uploads").innerText');
    await page.enter(id);
    await federation.kill("alpha.test");
    // The driver has no file dialog, so it fills the paperclip's own input.
    await page.evaluate("void (HTMLInputElement.prototype.click = function () { window.chooser = this; })");
    await page.evaluate(`document.querySelector('[aria-label="Attach files"]').click()`);
    const target = { context: page.context };
    const { result } = await page.call("script.evaluate", { expression: "document.body.appendChild(chooser)", target, awaitPromise: false });
    await page.call("input.setFiles", { ...target, element: { sharedId: result.sharedId }, files: [original] });
    await until("the notice", async () => (await notice()).includes("It stays on this device"), 90_000);

    await sleep(2000);
    if (!control) fs.writeFileSync(original, SECOND);
    await federation.start("alpha.test");
    const got = await within(75_000, () => attached(bob, id), 500);
    if (got === FIRST) return;
    await sleep(1000);
    return `he attached ${show(FIRST)} and then saved ${show(SECOND)}. The message has ${show(got)}. The page says ${show(await page.status())} ${show(await notice())}`;
  });
}, 1);
