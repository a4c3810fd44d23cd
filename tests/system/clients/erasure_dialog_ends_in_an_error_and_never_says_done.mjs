// With no fault, Bob erases all his messages in the dialog. It then asks with a parameter that the server refuses, shows that error, and never
// learns that the domains have erased them. With --control he chooses the one message from its own menu.
import { withPage } from "../harness/browser.mjs";
import { control, run, show, sleep, until } from "../harness/rig.mjs";

await run(async (federation) => {
  const [ann, bob] = [await federation.account("ann", "alpha.test"), await federation.account("bob", "beta.test")];
  const id = await ann.create("Notes", [bob]);
  await bob.api("POST", `conversations/${id}/messages?wait=30`, { text: "One" });
  return withPage(bob.urls[0], bob, async (page) => {
    await page.goto(`/#/${id}`);
    if (control) {
      const message = page.locator("article", { hasText: "One" });
      await message.hover();
      await message.getByRole("button", { name: /actions/i }).click();
      await page.getByRole("menu").getByText(/^Erase/).click();
    } else {
      await page.getByRole("button", { name: "Conversation actions" }).click();
      await page.getByRole("menu").getByText("Erase messages").click();
      await page.getByLabel("Which").selectOption(bob.address);
    }
    await page.getByText("Everyone loses 1 message").waitFor();
    await page.getByRole("button", { name: "Erase", exact: true }).click();
    await until("the erasure", async () => !(await ann.texts(id)).includes("One"));
    await sleep(20_000);
    const said = await page.getByRole("dialog").innerText();
    console.log(show(said));
    if (/no query parameter/.test(said)) return `20 s later the dialog says ${show(said.replaceAll(/\s+/g, " "))}`;
  });
});
