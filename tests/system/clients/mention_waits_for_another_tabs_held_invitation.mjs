// While the host is away, Bob invites Cat in one tab and Dan in another. His server holds both. He mentions everyone and types on. His server must
// hold that too, though one tab cannot tell that the other's invitation is held. With --control all is in one tab.
import { withPage } from "../harness/browser.mjs";
import { control, run, show, until, within } from "../harness/rig.mjs";
import { inPeople, openTab, says, status, type } from "../harness/tabs.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const [bob, cat, dan] = await Promise.all(["bob", "cat", "dan"].map((name) => federation.account(name, "beta.test")));
  const id = await alice.create("Notes", [bob]);
  return withPage(bob.urls[0], bob, async (page) => {
    const invite = ({ address }) =>
      inPeople(page, async () => {
        await page.getByLabel("Addresses to add").fill(address);
        await page.getByRole("button", { name: "Add", exact: true }).click();
        await page.getByLabel(`Role of ${address}`).waitFor();
        await says(page, "Held by your server");
      });
    await page.goto(`/#/${id}`);
    await type(page, ":");
    await until("it is saved", async () => (await alice.texts(id))[0] === "Notes:");
    federation.relay("SIGSTOP");
    await invite(cat);
    if (!control) page = await openTab(page.context(), id);
    await invite(dan);
    await type(page, " @every");
    await page.getByRole("option", { name: /everyone/ }).click();
    await page.locator(".mention").waitFor();
    await page.keyboard.insertText("The pool is full.");
    if (!(await within(20_000, async () => show(await bob.api("GET", "held")).includes("The pool is full."), 300)))
      return `after 20 s his server does not hold the typing, and the page says ${show(await status(page))}`;
  });
});
