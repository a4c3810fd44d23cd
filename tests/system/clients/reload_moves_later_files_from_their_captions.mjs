// Offline, Bob writes three lines, each with a caption and a file, and reloads the page. Nobody else edits anything.
// The first file lands in its place, which changes the letters by which the second is to be found, so that goes to the end, under the third's caption.
// With --control he does not reload.
import { chromium, using } from "../harness/pages.mjs";
import { control, run, show, sleep, until } from "../harness/rig.mjs";
import { must, withNetwork } from "../harness/situations.mjs";

const LINES = { "Before: ": "before.txt", "After: ": "after.txt", "Rolled back: ": "back.txt" };

await run(async (federation) => {
  const bob = await federation.account("bob", "alpha.test");
  const id = await bob.create("Graphs");
  const saved = async () => {
    const [{ spans = [] }] = (await must(bob, "GET", `conversations/${id}`)).messages;
    return spans.map(({ text, attributes }) => (attributes?.file ? `[${attributes["file-name"]}]` : text)).join("");
  };
  return using(chromium(bob), async (page) => {
    const network = await withNetwork(page);
    await page.enter(id);
    network.cut();
    for (const [caption, name] of Object.entries(LINES)) {
      await page.keys("Enter", ...caption);
      const choosing = page.raw.waitForEvent("filechooser");
      await page.raw.getByRole("button", { name: "Attach files" }).click();
      await (await choosing).setFiles({ name, mimeType: "text/plain", buffer: Buffer.from(name) });
      await page.raw.getByRole("button", { name: `Cancel ${name}` }).waitFor();
    }
    await sleep(2000);
    if (!control) await page.raw.reload();
    await sleep(2000);
    network.mend();
    await until("the files", async () => (await saved()).split("[").length > 3);
    const wanted = ["Graphs", ...Object.entries(LINES).map(([caption, name]) => `${caption}[${name}]`)].join("\n");
    if ((await saved()) !== wanted) return `the message is saved as ${show(await saved())}`;
  });
}, 1);
