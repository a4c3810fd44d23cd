// While the host is away, Bob changes Gina's role, removes her after all, and types on. The notice says "your server holds it and delivers
// it later", but the server has none of it. He closes the browser, the host returns, and nothing comes. With --control he only removes her.
import { withPage } from "./browser.mjs";
import { control, run, show, sleep, within } from "./rig.mjs";
import { inPeople, status, type } from "./tabs.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const [bob, gina] = await Promise.all(["bob", "gina"].map((name) => federation.account(name, "beta.test")));
  const id = await alice.create("Plans:", [bob, gina]);
  const said = await withPage(bob.urls[0], bob, async (page) => {
    await page.goto(`/#/${id}`);
    await page.locator("article:not(.draft)").waitFor();
    federation.relay("SIGSTOP");
    await inPeople(page, async () => {
      if (!control) await page.getByLabel(`Role of ${gina.address}`).selectOption("reader");
      await page.getByRole("button", { name: `Remove ${gina.address}` }).click();
    });
    await type(page, " budget");
    await page.getByText("alpha.test is unreachable").waitFor({ timeout: 60_000 });
    await sleep(3000);
    return [await status(page), ...(await page.locator(".notice").allInnerTexts())];
  });
  federation.relay("SIGCONT");
  if (await within(20_000, async () => (await alice.texts(id))[0] === "Plans: budget")) return;
  if (said.join().includes("your server holds it")) return `the page said ${show(said)}, and 20 s after its return the host has ${show(await alice.texts(id))}`;
});
