// Bob invites a mistyped address, and presses Ctrl+K in a message. The refusal comes while the link dialog is open. He presses Escape and
// types on. No message has the caret, so his keys are lost, or work as the page's shortcuts. With --control nothing is refused.
import { withPage } from "./browser.mjs";
import { control, run, show, sleep, until, within } from "./rig.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const carol = await federation.account("carol", "alpha.test");
  const bob = await federation.account("bob", "beta.test");
  const id = await alice.create("Pay rent", [bob]);
  return withPage(bob.urls[0], bob, async (page) => {
    const status = async () => (await page.locator(".save-status").first().innerText()).trim();
    await page.goto(`/#/${id}`);
    await page.getByRole("button", { name: /^People:/ }).click();
    federation.relay("SIGSTOP");
    await page.getByLabel("Addresses to add").fill(control ? carol.address : "crol@alpha.test");
    await page.getByRole("button", { name: "Add", exact: true }).click();
    await until("Held", async () => (await status()) === "Held by your server");
    await page.keyboard.press("Escape");

    await page.locator("article .line", { hasText: "Pay rent" }).click();
    await sleep(300);
    await page.keyboard.press("End");
    await page.keyboard.press("Control+k");
    await page.locator("dialog").waitFor();
    federation.relay("SIGCONT");
    await until("the answer", async () => /^(Saved|Not all saved)$/.test(await status()));
    await sleep(500);
    await page.keyboard.press("Escape");
    await page.keyboard.type(" today", { delay: 50 });
    if (!(await within(5000, async () => (await alice.texts(id))[0] === "Pay rent today")))
      return `the host has ${show(await alice.texts(id))}, and the page says ${show(await status())}`;
  });
});
