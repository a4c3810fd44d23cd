// Adding people works offline, but not in a private reply: the dialog says that the server cannot be reached.
// With --control the conversation is an ordinary one.
import { withPage } from "./browser.mjs";
import { control, run, sleep, within } from "./rig.mjs";

await run(async (federation) => {
  const bob = await federation.account("bob", "alpha.test");
  const gina = await federation.account("gina", "alpha.test");
  const parent = await bob.create("Plans", [gina]);
  const [message] = (await bob.api("GET", `conversations/${parent}`)).messages;
  const attributes = control ? {} : { parent: `${parent}#${message.id}` };
  const { conversation: id } = await bob.api("POST", "conversations", { text: "Aside", attributes });
  return withPage(bob.urls[0], bob, async (page) => {
    await page.goto(`/#/${id}`);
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
