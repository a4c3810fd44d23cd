// Alice types a sentence, attaches the wrong file over a slow link, and presses Ctrl+Z. Her sentence goes, and the file is then
// published. With --control she presses it after the file has arrived, which takes back only the file.
import { chromium, using } from "../harness/pages.mjs";
import { control, run, show, sleep } from "../harness/rig.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const id = await alice.create("Notes:");
  return using(chromium(alice), async (page) => {
    const { raw } = page;
    await page.enter(id);
    const devtools = await raw.context().newCDPSession(raw);
    await devtools.send("Network.enable");
    await devtools.send("Network.emulateNetworkConditions", { offline: false, latency: 0, downloadThroughput: -1, uploadThroughput: 100_000 });
    await page.type(" see the report");
    const [chooser] = await Promise.all([raw.waitForEvent("filechooser"), sleep(200).then(() => page.press("Control+o"))]);
    await chooser.setFiles({ name: "salaries.pdf", mimeType: "application/pdf", buffer: Buffer.alloc(300_000) });
    await raw.locator(control ? "article .file" : ".uploads progress").waitFor();
    await page.keys("Control+z");
    await page.saved();
    const [text] = await alice.texts(id);
    if (text !== "Notes: see the report") return `the host has ${show(text.replace("\ufffc", "[salaries.pdf]"))}`;
  });
}, 1);
