// While the host is away, Bob writes in a message and invites a mistyped address. Later he types in the search box.
// The host returns and refuses the invitation. The page takes the focus, so the rest of his search is saved in the message.
// FIELD=title does the same with the title. With --control the address is right, and nothing is refused.
import { withPage } from "./browser.mjs";
import { control, run, show, sleep, until } from "./rig.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const carol = await federation.account("carol", "alpha.test");
  const bob = await federation.account("bob", "beta.test");
  const id = await alice.create("Agenda:", [bob]);
  return withPage(bob.urls[0], bob, async (page) => {
    const says = (...labels) => until(labels, async () => labels.includes((await page.locator(".save-status").first().innerText()).trim()));
    await page.goto(`/#/${id}`);
    await page.locator("article:not(.draft)").getByRole("textbox").click();
    await page.keyboard.press("End");
    await page.keyboard.type(" budget");
    await until("the word to be saved", async () => (await alice.texts(id))[0] === "Agenda: budget");

    federation.relay("SIGSTOP");
    await page.getByRole("button", { name: /^People:/ }).click();
    await page.getByLabel("Addresses to add").fill(control ? carol.address : "crol@alpha.test");
    await page.getByRole("button", { name: "Add", exact: true }).click();
    await says("Held by your server");
    await page.keyboard.press("Escape");

    const field = process.env.FIELD === "title" ? page.getByLabel("Title", { exact: true }) : page.locator("#search");
    const words = "notice period for dismissing alice without severance pay";
    await field.click();
    await page.keyboard.type(words.slice(0, 14), { delay: 100 });
    federation.relay("SIGCONT");
    await page.keyboard.type(words.slice(14), { delay: 200 });
    await says("Saved", "Not all saved");
    await sleep(1000);
    const [text] = await alice.texts(id);
    if (text !== "Agenda: budget") return `the field holds ${show(await field.inputValue())}, and Alice reads ${show(text)} in the message`;
  });
});
