// While the link is down, Ann removes Carol at the host. Bob, whose page still lists Carol, lowers her role to Reader.
// When the link is back, that adds her again, and she reads what was written after her removal. With --control Bob changes nothing.
import { withPage } from "./browser.mjs";
import { control, run, show, until } from "./rig.mjs";

await run(async (federation) => {
  const [ann, carol] = [await federation.account("ann", "alpha.test"), await federation.account("carol", "alpha.test")];
  const bob = await federation.account("bob", "beta.test");
  const id = await ann.create("Notes:", [bob, carol]);
  return withPage(bob.urls[0], bob, async (page) => {
    await page.goto(`/#/${id}`);
    await page.getByRole("button", { name: "People: 3" }).click();
    federation.relay("SIGSTOP");
    const removal = await ann.api("DELETE", `conversations/${id}/participants/${carol.address}`);
    if (removal.state !== "saved") throw new Error(show(removal));
    await ann.api("POST", `conversations/${id}/messages`, { text: "Now that Carol is out" });
    if (!control) await page.getByLabel(`Role of ${carol.address}`).selectOption("reader");
    federation.relay("SIGCONT");
    await until("the link", async () => (await page.locator("main").innerText()).includes("Now that Carol is out"));
    await until("an answer to Bob", async () => /^(Saved|Not all saved)$/.test((await page.locator(".save-status").innerText()).trim()));
    const { status, messages } = await carol.api("GET", `conversations/${id}`);
    console.log(`Carol's read: ${status} ${show(messages?.map(({ text }) => text))}`);
    if (status === 200) return "lowering a role undid a saved removal";
  });
});
