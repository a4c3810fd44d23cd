// Bob invites a mistyped address, and then types "seven" over "two". The refusal comes after "se", and brings "two" back.
// The caret is put after its first letter, and "one tvenwo three" is saved. With --control he types after "two", not over it.
import { withPage } from "./browser.mjs";
import { control, run, show, sleep, until } from "./rig.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const bob = await federation.account("bob", "beta.test");
  const id = await alice.create("one two three", [bob]);
  return withPage(bob.urls[0], bob, async (page) => {
    const says = (label) => until(label, async () => (await page.locator(".save-status").first().innerText()).includes(label));
    await page.goto(`/#/${id}`);
    await page.getByRole("button", { name: /^People:/ }).click();
    federation.relay("SIGSTOP");
    await page.getByLabel("Addresses to add").fill("crol@alpha.test");
    await page.getByRole("button", { name: "Add", exact: true }).click();
    await says("Held by your server");
    await page.keyboard.press("Escape");

    await page.locator("article .line", { hasText: "three" }).click();
    await sleep(300);
    const keys = ["Home", ...Array(4).fill("ArrowRight"), ...Array(3).fill(control ? "ArrowRight" : "Shift+ArrowRight")];
    for (const key of keys) await page.keyboard.press(key, { delay: 30 });
    await page.keyboard.type("se", { delay: 50 });
    federation.relay("SIGCONT");
    await says("Not all saved");
    await page.keyboard.type("ven", { delay: 50 });
    const text = await until("his keys", async () => (await alice.texts(id)).find((it) => it.includes("ven")));
    if (!["one ven three", "one twoven three", "one ventwo three"].includes(text)) return `the host has ${show(text)}`;
  });
});
