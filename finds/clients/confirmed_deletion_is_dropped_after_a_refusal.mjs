// Bob invites a mistyped address, and then chooses Delete in a message's menu. The refusal comes while the app asks "Delete this message?".
// He confirms, the dialog closes, and the page says "Saved". The message is not deleted, and nothing says so.
// DIALOG=link does the same with "Add link". With --control the address is right, and nothing is refused.
import { withPage } from "./browser.mjs";
import { control, run, show, sleep, until } from "./rig.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const carol = await federation.account("carol", "alpha.test");
  const bob = await federation.account("bob", "beta.test");
  const id = await alice.create("The door code is 4711", [bob]);
  const isLink = process.env.DIALOG === "link";
  return withPage(bob.urls[0], bob, async (page) => {
    const says = (label) => until(label, async () => (await page.locator(".save-status").first().innerText()).trim() === label);
    await page.goto(`/#/${id}`);
    await page.getByRole("button", { name: /^People:/ }).click();
    federation.relay("SIGSTOP");
    await page.getByLabel("Addresses to add").fill(control ? carol.address : "crol@alpha.test");
    await page.getByRole("button", { name: "Add", exact: true }).click();
    await says("Held by your server");
    await page.keyboard.press("Escape");

    await page.locator("article:not(.draft)").getByRole("textbox").click();
    if (isLink) {
      await page.keyboard.press("Control+a");
      await page.keyboard.press("Control+k");
      await page.getByLabel("Address", { exact: true }).fill("https://example.org/door");
    } else {
      await page.getByRole("button", { name: "Message actions" }).click();
      await page.getByRole("menuitem", { name: "Delete" }).click();
    }
    await page.locator("dialog").waitFor();
    federation.relay("SIGCONT");
    await says(control ? "Saved" : "Not all saved");
    await sleep(1000);
    // An app that closes the dialog at the refusal has confirmed nothing.
    if (!(await page.locator("dialog").isVisible())) return;
    const before = await page.locator(".toast").allInnerTexts();
    await page.locator("dialog").getByRole("button", { name: isLink ? "Apply" : "Delete" }).click();
    await sleep(1500);
    const said = (await page.locator(".toast").allInnerTexts()).filter((it) => !before.includes(it));
    await says(control ? "Saved" : "Not all saved");
    await sleep(2000);
    const { messages } = await alice.api("GET", `conversations/${id}`);
    const isDone = isLink ? show(messages).includes("example.org/door") : !show(messages).includes("4711");
    if (!isDone && said.length === 0) return `Bob confirmed, the page says "Saved" and nothing else, and Alice reads ${show(messages)}`;
  });
});
