// While the host is cut off, Bob deletes a message: "Held by your server". Alice has made him a reader meanwhile, so it is refused.
// A passing toast that names neither the change nor the conversation is all that he gets, and then the status is "Saved".
// With --control he deletes two messages, and the refusal is listed until he discards it.
import { withPage } from "../harness/browser.mjs";
import { control, run, show, sleep, until } from "../harness/rig.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const bob = await federation.account("bob", "beta.test");
  const id = await alice.create("Plans", [bob]);
  const texts = ["the door code is 4711", "the safe code is 0815"];
  for (const text of texts) await bob.api("POST", `conversations/${id}/messages`, { text });
  await bob.create("Lunch");
  return withPage(bob.urls[0], bob, async (page) => {
    const status = async () => (await page.locator(".save-status").first().innerText()).trim();
    await page.locator("a.entry", { hasText: "code" }).click();
    await page.locator("article", { hasText: texts[1] }).waitFor();
    federation.relay("SIGSTOP");
    await alice.api("PUT", `conversations/${id}/participants/${bob.address}`, { role: "reader" });
    for (const text of texts.slice(0, control ? 2 : 1)) {
      const message = page.locator("article", { hasText: text });
      await message.hover();
      await message.getByRole("button", { name: "Message actions" }).click();
      await page.getByRole("menuitem", { name: "Delete" }).click();
      await page.getByRole("dialog").getByRole("button", { name: "Delete" }).click();
    }
    await until("Held", async () => (await status()) === "Held by your server");
    await page.locator("a.entry", { hasText: "Lunch" }).click();
    federation.relay("SIGCONT");
    await until("the answer", async () => !/Held|Saving/.test(await status()));
    console.log("toasts:", show(await page.locator(".toast").allInnerTexts()));
    await sleep(15_000);
    const said = await page.locator(".toast, .notice, .unsaved").allInnerTexts();
    if ((await status()) === "Saved" && said.length === 0)
      return `the page says Saved and nothing else, and Alice still reads ${show(await alice.texts(id))}`;
  });
});
