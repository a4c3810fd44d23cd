// Bob makes a removal that will be refused, and then corrects "two" to "twelve" with Backspace. The refusal comes after "el", and brings the "o" back.
// The caret is left before it, and "one twveo three" is saved. With --control he selects the "o" and types over it, as in 40.3.
import { withPage } from "../harness/browser.mjs";
import { control, run, show, sleep, until } from "../harness/rig.mjs";
import { doomEdits } from "../harness/tabs.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const bob = await federation.account("bob", "beta.test");
  const id = await alice.create("one two three", [bob]);
  return withPage(bob.urls[0], bob, async (page) => {
    await page.goto(`/#/${id}`);
    await doomEdits(page, federation, alice, id);
    await page.locator("article .line", { hasText: "three" }).click();
    await sleep(300);
    for (const key of ["Home", ...Array(7).fill("ArrowRight"), control ? "Shift+ArrowLeft" : "Backspace"]) await page.keyboard.press(key, { delay: 30 });
    await page.keyboard.type("el", { delay: 50 });
    federation.relay("SIGCONT");
    await page.locator(".save-status", { hasText: "Not all saved" }).first().waitFor();
    await page.keyboard.type("ve", { delay: 50 });
    const text = await until("his keys", async () => (await alice.texts(id)).find((it) => it.includes("ve")));
    if (text !== "one twove three") return `the host has ${show(text)}`;
  });
});
