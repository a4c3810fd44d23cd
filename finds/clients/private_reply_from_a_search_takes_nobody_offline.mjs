// Bob finds a private reply by a search, and his server goes down. Nobody can be added, since the list now lacks the parent.
// With --control he opens it without a search.
import { withPage } from "./browser.mjs";
import { control, run, sleep, until, within } from "./rig.mjs";

await run(async (federation) => {
  const bob = await federation.account("bob", "alpha.test");
  const gina = await federation.account("gina", "alpha.test");
  const parent = await bob.create("Plans", [gina]);
  const [message] = (await bob.api("GET", `conversations/${parent}`)).messages;
  const attributes = { parent: `${parent}#${message.id}` };
  const { conversation: id } = await bob.api("POST", "conversations", { text: "Aside", attributes });
  return withPage(bob.urls[0], bob, async (page) => {
    if (!control) await page.locator("#search").fill("Aside");
    await until("the list", async () => (await page.locator(".entry").count()) === (control ? 2 : 1));
    await page.locator(`.entry[href*="${id}"]`).click();
    await page.getByRole("button", { name: /^People:/ }).click();
    await federation.kill("alpha.test");
    await page.getByLabel("Addresses to add").fill(gina.address);
    await page.getByRole("button", { name: "Add", exact: true }).click();
    await sleep(4000);
    const errors = await page.locator("dialog [role=alert]").allInnerTexts();
    await federation.start("alpha.test");
    if (!(await within(20_000, async () => (await gina.api("GET", `conversations/${id}`)).status === 200))) return `Gina was not added: ${errors}`;
  });
}, 1);
