// The relay is paused. Alice, at the host, pins a new summary. Bob, in Chromium, deletes the message that was the old one.
// His deletion also unpins hers. With --control he deletes it once her change has reached him.
import { withPage } from "./browser.mjs";
import { control, run } from "./rig.mjs";
import { says } from "./tabs.mjs";

await run(async (federation) => {
  const [alice, bob] = [await federation.account("alice", "alpha.test"), await federation.account("bob", "beta.test")];
  const path = `conversations/${await alice.create("Outage", [bob])}`;
  const pin = async (text) => {
    const { message } = await alice.api("POST", `${path}/messages`, { text });
    await alice.api("PATCH", path, { attributes: { summary: `${message}` } });
    return `${message}`;
  };
  await pin("Old status");
  return withPage(bob.urls[0], bob, async (page) => {
    await page.locator("a.entry").click();
    await page.locator(".banner", { hasText: "Old status" }).waitFor();
    if (!control) federation.relay("SIGSTOP");
    const pinned = await pin("New status");
    if (control) await page.locator(".banner", { hasText: "New status" }).waitFor();
    const old = page.locator("article", { hasText: "Old status" });
    await old.hover();
    await old.getByRole("button", { name: "Message actions" }).click();
    await page.getByRole("menuitem", { name: "Delete" }).click();
    await page.getByRole("dialog").getByRole("button", { name: "Delete" }).click();
    await old.waitFor({ state: "detached" });
    if (!control) await says(page, "Held by your server");
    federation.relay("SIGCONT");
    await says(page, "Saved");
    if ((await alice.api("GET", path)).attributes.summary !== pinned) return "Alice's saved summary is no longer pinned";
  });
});
