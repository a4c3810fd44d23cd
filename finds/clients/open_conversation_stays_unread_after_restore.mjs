// Bob has a conversation on his screen through a restore that loses 30 of its versions. Ann then posts, and he sees the post.
// The app never marks it read, so it is unread on leaving and on his other devices. With --control the restore loses nothing.
import { withPage } from "./browser.mjs";
import { control, run, until, within } from "./rig.mjs";

await run(async (federation) => {
  const [ann, bob] = [await federation.account("ann", "alpha.test"), await federation.account("bob", "alpha.test")];
  const id = await ann.create("Notes:", [bob]);
  const post = async (text) => (await ann.api("POST", `conversations/${id}/messages`, { text })).status === 201;
  const entry = async () => (await bob.api("GET", "conversations")).conversations[0];
  return withPage(bob.urls[0], bob, async (page) => {
    await page.goto(`/#/${id}`);
    if (!control) await federation.backUp("alpha.test");
    for (let i = 0; i < 30; i++) await post(`Line ${i}`);
    await until("the read mark", async () => (await entry()).readVersion === 31);
    if (control) await federation.backUp("alpha.test");
    await federation.kill("alpha.test");
    await federation.restore("alpha.test");
    await until("the recovery", () => post("We are back"), 120_000);
    await until("the post", async () => (await page.locator("main").innerText()).includes("We are back"));
    const read = await within(15_000, async () => (await entry()).unread === 0, 500);
    const { version, readVersion, unread } = await entry();
    console.log(`version ${version}, read up to ${readVersion}, unread ${unread}`);
    if (!read) return "a post that has been on the screen for 15 s is still unread";
  });
}, 1);
