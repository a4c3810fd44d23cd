// While the host is away, Bob invites a mistyped address and types in a message, which Alice deletes. The host returns, and he types on.
// After the refusal that message has no editor, so his keys are neither saved nor kept. With --control the address is right.
import { withPage } from "./browser.mjs";
import { control, run, show, sleep, until } from "./rig.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const carol = await federation.account("carol", "alpha.test");
  const bob = await federation.account("bob", "beta.test");
  const id = await alice.create("Draft:", [bob]);
  return withPage(bob.urls[0], bob, async (page) => {
    const says = (...labels) => until(labels, async () => labels.includes((await page.locator(".save-status").first().innerText()).trim()));
    await page.goto(`/#/${id}`);
    await page.getByRole("button", { name: /^People:/ }).click();
    federation.relay("SIGSTOP");
    await page.getByLabel("Addresses to add").fill(control ? carol.address : "crol@alpha.test");
    await page.getByRole("button", { name: "Add", exact: true }).click();
    await says("Held by your server");
    await page.keyboard.press("Escape");

    await page.locator("article:not(.draft)").getByRole("textbox").click();
    await page.keyboard.press("End");
    await page.keyboard.type(" first");
    const { messages, version } = await alice.api("GET", `conversations/${id}`);
    const { status } = await alice.api("DELETE", `conversations/${id}/messages/${messages[0].id}?version=${version}`);
    if (status !== 200) throw new Error(`the deletion was answered with ${status}`);
    federation.relay("SIGCONT");
    await page.keyboard.type(" and these words go on for a while until the very last", { delay: 150 });
    await sleep(1000);
    await says("Saved", "Not all saved");
    const [saved, kept] = [await alice.texts(id), await page.locator(".kept-text").allInnerTexts()];
    if (![...saved, ...kept].some((it) => it.includes("very last"))) return `the rest of his sentence is nowhere: saved ${show(saved)}, kept ${show(kept)}`;
  });
});
