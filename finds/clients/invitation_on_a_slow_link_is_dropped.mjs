// Bob's link stalls. Under People he adds Carol, closes the dialog and goes to another conversation. The page says Saved,
// and Carol is never added. With --control he stays in the conversation, and she is.
import { withPage } from "./browser.mjs";
import { control, run, sleep, within } from "./rig.mjs";

await run(async (federation) => {
  const bob = await federation.account("bob", "alpha.test");
  const carol = await federation.account("carol", "alpha.test");
  const id = await bob.create("Plans");
  await bob.create("Lunch");
  return withPage(bob.urls[0], bob, async (page) => {
    await page.locator("a.entry", { hasText: "Plans" }).click();
    await page.getByRole("button", { name: /^People:/ }).click();
    await page.getByLabel("Addresses to add").fill(carol.address);
    federation.signal("alpha.test", "SIGSTOP");
    await page.keyboard.press("Enter");
    await sleep(200);
    await page.keyboard.press("Escape");
    await sleep(300);
    if (!control) await page.locator("a.entry", { hasText: "Lunch" }).click();
    await sleep(1500);
    federation.signal("alpha.test", "SIGCONT");
    if (await within(20_000, async () => (await carol.api("GET", `conversations/${id}`)).status === 200, 500)) return;
    const said = await page.locator(".save-status, .toast, .notice").allInnerTexts();
    return `Carol was never added, and the page says ${JSON.stringify(said.map((it) => it.trim()))}`;
  });
}, 1);
