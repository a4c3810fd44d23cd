// Bob's server stops answering. He adds Gina to a private reply, closes the dialog, and after 10 s opens another conversation.
// The invitation waited in the page for a look-up, under "Saved", and is dropped without a word.
// PLAIN=1 uses an ordinary conversation, where the wait is 2 s. With --control he stays in the conversation.
import { withPage } from "./browser.mjs";
import { control, run, show, sleep, within } from "./rig.mjs";

await run(async (federation) => {
  const bob = await federation.account("bob", "alpha.test");
  const gina = await federation.account("gina", "alpha.test");
  const parent = await bob.create("Plans", [gina]);
  const [message] = (await bob.api("GET", `conversations/${parent}`)).messages;
  const attributes = process.env.PLAIN ? {} : { parent: `${parent}#${message.id}` };
  const { conversation: id } = await bob.api("POST", "conversations", { text: "Aside", attributes });
  return withPage(bob.urls[0], bob, async (page) => {
    const status = async () => (await page.locator(".save-status").first().innerText()).trim();
    await page.goto(`/#/${id}`);
    await page.getByRole("button", { name: /^People:/ }).click();
    await page.getByLabel("Addresses to add").fill(gina.address);
    federation.signal("alpha.test", "SIGSTOP");
    if (!process.env.PLAIN) await page.getByText("Your server is unreachable.").waitFor();
    await page.getByRole("button", { name: "Add", exact: true }).click();
    await sleep(500);
    await page.keyboard.press("Escape");
    await sleep(process.env.PLAIN ? 500 : 10_000);
    const said = await status();
    if (!control) await page.locator(`.entry[href*="${parent}"]`).click();
    await sleep(2000);
    federation.signal("alpha.test", "SIGCONT");
    if (await within(25_000, async () => (await gina.api("GET", `conversations/${id}`)).status === 200, 300)) return;
    const notices = await page.locator(".toast, .notice").allInnerTexts();
    return `Gina was never added. The page said ${show(said)} when Bob left, and now says ${show(await status())}, with the notices ${show(notices)}`;
  });
}, 1);
