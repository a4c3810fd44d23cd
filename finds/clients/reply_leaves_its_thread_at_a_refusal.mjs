// Bob invites a mistyped address, and clicks Reply on the first message. The refusal comes before his first key.
// The empty reply goes, the caret moves to the last line of the page, and his answer is saved outside the thread, under the other question.
// With --control the address is right, and nothing is refused.
import { withPage } from "./browser.mjs";
import { control, run, show, sleep, until } from "./rig.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const carol = await federation.account("carol", "alpha.test");
  const bob = await federation.account("bob", "beta.test");
  const id = await alice.create("Lunch at noon?", [bob]);
  await alice.api("POST", `conversations/${id}/messages`, { text: "Shall I sign the contract?" });
  return withPage(bob.urls[0], bob, async (page) => {
    const says = (label) => until(label, async () => (await page.locator(".save-status").first().innerText()).trim() === label);
    await page.goto(`/#/${id}`);
    await page.getByText("Shall I sign").last().waitFor();
    await page.getByRole("button", { name: /^People:/ }).click();
    federation.relay("SIGSTOP");
    await page.getByLabel("Addresses to add").fill(control ? carol.address : "crol@alpha.test");
    await page.getByRole("button", { name: "Add", exact: true }).click();
    await says("Held by your server");
    await page.keyboard.press("Escape");

    await page.locator("article").first().getByRole("textbox").click();
    await page.locator("article").first().getByRole("button", { name: "Reply" }).click();
    federation.relay("SIGCONT");
    await says(control ? "Saved" : "Not all saved");
    await page.keyboard.type("Yes, go ahead", { delay: 50 });
    await sleep(1500);
    await says(control ? "Saved" : "Not all saved");
    const { messages } = await alice.api("GET", `conversations/${id}`);
    const answer = messages.find((it) => it.text === "Yes, go ahead");
    if (answer?.parent !== messages[0].id) return `the reply to the first message was saved as ${show(messages.map(({ text, parent }) => ({ text, parent })))}`;
  });
});
