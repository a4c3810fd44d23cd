// In Chromium, Bob attaches a file to a message of a successor. While it uploads, he deletes that message's original
// in the old conversation. The upload vanishes under "Saved", with no notice. With --control he deletes another message.
import { withPage } from "../harness/browser.mjs";
import { control, run, show, until, within } from "../harness/rig.mjs";
import { says, status, type } from "../harness/tabs.mjs";

const NO_WORKER = { serviceWorkers: "block" };

await run(async (federation) => {
  const bob = await federation.account("bob", "alpha.test");
  const old = await bob.create("Agenda");
  await bob.api("POST", `conversations/${old}/messages`, { text: "Minutes" });
  const { conversation: next } = await bob.api("POST", `conversations/${old}/successor`, {});
  return withPage(bob.urls[0], bob, async (page) => {
    let release;
    const slowLink = new Promise((resolve) => (release = resolve));
    await page.route(/\/files\?/, (route) => slowLink.then(() => route.continue()).catch(() => undefined));
    await page.goto(`/#/${next}`);
    await type(page, "");
    const choosing = page.waitForEvent("filechooser");
    await page.getByRole("button", { name: "Attach files" }).click();
    await (await choosing).setFiles({ name: "slides.txt", mimeType: "text/plain", buffer: Buffer.from("slides") });
    await says(page, "Uploading…");

    await page.getByRole("link", { name: "an earlier conversation" }).click();
    await page.locator(".uploads").getByRole("link", { name: "another conversation" }).waitFor();
    await page.getByText("Goes on elsewhere").waitFor();
    const doomed = control ? "Minutes" : "Agenda";
    const row = page.locator("article:not(.draft)", { hasText: doomed });
    await row.hover();
    await row.getByRole("button", { name: "Message actions" }).click();
    await page.getByText("Delete", { exact: true }).click();
    await page.getByRole("dialog").getByRole("button", { name: /^Delete/ }).click();
    await until("the deletion", async () => !(await bob.texts(old)).includes(doomed));
    release();

    if (await within(15_000, async () => show(await bob.api("GET", `conversations/${next}`)).includes("slides.txt"))) return;
    return `the file never arrived, the page says ${show(await status(page))}, and it lists ${await page.locator(".uploads .notice").count()} uploads`;
  }, NO_WORKER);
}, 1);
