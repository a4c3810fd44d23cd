// Bob has a conversation in a tab that has been hidden for over 30 s. In a second tab he types "The log: ", attaches a file and types on.
// He closes that tab while the file is still uploading. The hidden tab sends the file, and places it by the text that it had when it
// dozed off: before the words that it belongs after. (In a new message it becomes a message of its own.) With --control the first tab is shown.
import { chromium, using } from "../harness/pages.mjs";
import { control, run, show, sleep, until } from "../harness/rig.mjs";
import { setHidden, textOf } from "../harness/situations.mjs";

await run(async (federation) => {
  const bob = await federation.account("bob", "alpha.test");
  const id = await bob.create("Hello.");
  const texts = async () => (await bob.texts(id)).map((text) => text.replaceAll("\ufffc", "[file]"));
  return using(chromium(bob), async (first) => {
    await first.goto(`/#/${id}`);
    await until("the conversation", async () => (await textOf(first, "main")).includes("Hello"));
    if (!control) await setHidden(first, true), await sleep(33_000);
    const second = await first.raw.context().newPage();
    await second.route(/\/files\?/, () => {}); // A slow upload.
    await second.goto(`/#/${id}`);
    await second.locator("article:not(.draft)").first().getByRole("textbox").click();
    await second.keyboard.press("Control+End");
    await second.keyboard.type(" The log: ");
    const choosing = second.waitForEvent("filechooser");
    await second.getByRole("button", { name: "Attach files" }).click();
    await (await choosing).setFiles({ name: "a.txt", mimeType: "text/plain", buffer: Buffer.from("a") });
    await second.getByRole("button", { name: "Cancel a.txt" }).waitFor();
    await second.keyboard.type(" since noon");
    await until("the typing to be saved", async () => (await texts())[0].endsWith("noon"));
    await sleep(2000);
    await second.close();
    await until("the file", async () => (await texts()).join().includes("[file]"));
    const saved = await texts();
    if (show(saved) !== show(["Hello. The log: [file] since noon"])) return `the conversation is saved as ${show(saved)}`;
  });
}, 1);
