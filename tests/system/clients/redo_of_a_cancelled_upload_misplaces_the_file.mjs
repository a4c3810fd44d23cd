// During an upload Alice presses undo twice and redo twice. The file comes back before the file, line break or letter that it followed.
// With --control she waits for the upload first.
import { chromium, using } from "../harness/pages.mjs";
import { control, run, show, sleep } from "../harness/rig.mjs";

const file = (name, size) => ({ name, mimeType: "application/pdf", buffer: Buffer.alloc(size) });
const CASES = [
  [[], [file("a.pdf", 100), file("b.pdf", 300_000)], "Notes:[a.pdf][b.pdf]"],
  [["Enter"], [file("b.pdf", 300_000)], "Notes:\n[b.pdf]"],
];

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  return using(chromium(alice), async (page) => {
    const { raw } = page;
    const wrong = [];
    for (const [keys, files, due] of CASES) {
      const id = await alice.create("Notes:");
      await page.enter(id);
      const devtools = await raw.context().newCDPSession(raw);
      await devtools.send("Network.enable");
      await devtools.send("Network.emulateNetworkConditions", { offline: false, latency: 0, downloadThroughput: -1, uploadThroughput: 100_000 });
      await page.keys(...keys);
      const [chooser] = await Promise.all([raw.waitForEvent("filechooser"), sleep(200).then(() => page.press("Control+o"))]);
      await chooser.setFiles(files);
      await sleep(800);
      if (control) await page.saved();
      await page.keys("Control+z", "Control+z", "Control+y", "Control+y");
      await page.saved();
      const [{ spans }] = (await alice.api("GET", `conversations/${id}`)).messages;
      const text = spans.map((it) => (it.attributes?.["file-name"] ? `[${it.attributes["file-name"]}]` : it.text)).join("");
      if (text !== due) wrong.push(`${show(due)} came back as ${show(text)}`);
    }
    return wrong.join("; ");
  });
}, 1);
