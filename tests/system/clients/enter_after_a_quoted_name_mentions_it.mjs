// In Chromium, Bob types handle = '@alice' and Enter. The closing quote and the line break are lost, and Alice Smith
// is mentioned. With --control the quotes are double.
import { withPage } from "../harness/browser.mjs";
import { control, run, show, until } from "../harness/rig.mjs";

await run(async (federation) => {
  const [alice, bob] = await Promise.all(["alice", "bob"].map((name) => federation.account(name, "alpha.test")));
  await alice.api("PUT", "profile", { name: "Alice Smith" });
  const id = await alice.create("Start", [bob]);
  return withPage(bob.urls[0], bob, async (page) => {
    await page.goto(`/#/${id}`);
    await page.locator("article", { hasText: "Alice Smith" }).waitFor();
    await page.getByRole("textbox", { name: "New message" }).click();
    const typed = control ? 'handle = "@alice"\nnext' : "handle = '@alice'\nnext";
    await page.keyboard.type(typed, { delay: 60 });
    const saved = await until("the text", async () => (await bob.texts(id)).find((text) => text.endsWith("next")));
    const { mention } = await alice.api("GET", `conversations/${id}/attention`);
    if (saved !== typed || mention) return `${show(typed)} was saved as ${show(saved)}, and Alice is ${mention ? "" : "not "}mentioned`;
  });
}, 1);
