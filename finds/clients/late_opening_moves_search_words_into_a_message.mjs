// Bob opens a conversation that has no message yet. His server is slow to answer, so he types in the search box meanwhile.
// When it opens, the page takes the focus, and the rest of his search is saved as a message. With --control it has a message.
import { withPage } from "./browser.mjs";
import { control, run, show, sleep } from "./rig.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const bob = await federation.account("bob", "alpha.test");
  const id = await alice.create(control ? "Agenda" : undefined, [bob]);
  const before = await alice.texts(id);
  return withPage(bob.urls[0], bob, async (page) => {
    const entry = page.locator("a.entry");
    await entry.waitFor();
    federation.signal("alpha.test", "SIGSTOP");
    await entry.click();
    await page.locator("#search").click();
    await page.keyboard.type("notice period ", { delay: 100 });
    federation.signal("alpha.test", "SIGCONT");
    await page.getByRole("textbox", { name: "New message" }).waitFor();
    await page.keyboard.type("for dismissing alice", { delay: 100 });
    await sleep(2000);
    const after = await alice.texts(id);
    if (show(after) !== show(before)) return `the search box holds ${show(await page.locator("#search").inputValue())}, and Alice reads ${show(after)}`;
  });
}, 1);
