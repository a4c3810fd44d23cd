// Offline, Ann adds " days" to "Due in five". Meanwhile Bob types "ten" over "five". When she is back, her word stands before his.
// With --control she is not offline.
import { withPage } from "../harness/browser.mjs";
import { append, control, run, show, until } from "../harness/rig.mjs";

await run(async (federation) => {
  const ann = await federation.account("ann", "alpha.test");
  const bob = await federation.account("bob", "alpha.test");
  const id = await ann.create("Due in five", [bob]);
  const client = ann.client();
  const conversation = client.open(id);
  await until("the conversation", () => conversation.canEdit);
  return withPage(bob.urls[0], bob, async (page) => {
    await page.goto(`/#/${id}`);
    await page.reload();
    await page.locator("article .line", { hasText: "five" }).click();
    await page.waitForTimeout(300);
    for (const key of ["End", "Control+Shift+ArrowLeft"]) await page.keyboard.press(key, { delay: 100 });
    if (!control) client.link.cut();
    append(conversation, conversation.document.messages[0], " days");
    if (control) await page.locator("article .line", { hasText: "days" }).waitFor();
    await page.keyboard.type("ten");
    await until("Bob's word", async () => (await ann.texts(id))[0].includes("ten"));
    client.link.mend();
    await until("Ann's word", () => conversation.saveState === "saved");
    const [saved] = await ann.texts(id);
    if (saved !== "Due in ten days") return `the host saved ${show(saved)}`;
  });
}, 1);
