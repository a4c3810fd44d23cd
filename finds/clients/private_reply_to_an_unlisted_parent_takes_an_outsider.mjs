// While the host is away, Bob invites Gina and starts a private reply with her. The parent is not among the sidebar's first 40.
// His server then stalls for 3 s as he adds Olga, who is not in the parent: she is added, and reads it. With --control the parent is listed.
import { withPage } from "./browser.mjs";
import { control, run, show, sleep, until } from "./rig.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const [bob, gina, olga] = await Promise.all(["bob", "gina", "olga"].map((name) => federation.account(name, "beta.test")));
  const id = await alice.create("Plans", [bob]);
  if (!control) for (let i = 0; i < 45; i++) await bob.create(`Other ${i}`);
  return withPage(bob.urls[0], bob, async (page) => {
    const invite = async ({ address }) => {
      await page.getByRole("button", { name: /^People:/ }).click();
      await page.getByLabel("Addresses to add").fill(address);
      await page.getByRole("button", { name: "Add", exact: true }).click();
      await sleep(3000);
      await page.keyboard.press("Escape");
    };
    await page.goto(`/#/${id}`);
    await page.locator("article:not(.draft)").waitFor();
    federation.relay("SIGSTOP");
    await invite(gina);
    await page.locator("article:not(.draft)").getByRole("textbox").click();
    await page.getByRole("button", { name: "Message actions" }).click();
    await page.getByRole("menuitem", { name: "Reply privately" }).click();
    await page.getByLabel("With").fill(gina.address);
    await page.getByRole("button", { name: "Start private reply" }).click();
    await sleep(1000);
    const reply = page.url().split("#/")[1];
    await page.keyboard.type("Between us");
    await until("the words to be saved", async () => (await gina.texts(reply))[0] === "Between us");
    await sleep(2000);
    federation.signal("beta.test", "SIGSTOP");
    await invite(olga);
    federation.signal("beta.test", "SIGCONT");
    await sleep(8000);
    federation.relay("SIGCONT");
    const { status, messages } = await olga.api("GET", `conversations/${reply}`);
    if (status === 200) return `Olga is not in the parent, was added without a word, and reads ${show(messages.map((it) => it.text))}`;
  });
});
