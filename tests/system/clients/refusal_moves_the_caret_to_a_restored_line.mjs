// Bob makes a removal that will be refused, takes the last line away with Backspace, and types on at the end of the line above. The refusal brings
// that line back, and his next words go to its end: "Keep db2 today". With --control he deletes nothing.
import { withPage } from "../harness/browser.mjs";
import { control, run, show, sleep, until } from "../harness/rig.mjs";
import { doomEdits } from "../harness/tabs.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const bob = await federation.account("bob", "beta.test");
  const id = await alice.create("Wipe db1\nKeep db2", [bob]);
  return withPage(bob.urls[0], bob, async (page) => {
    await page.goto(`/#/${id}`);
    await doomEdits(page, federation, alice, id);
    await page.locator("article .line", { hasText: "Keep" }).click();
    await sleep(300);
    for (const key of ["End", ...Array(9).fill(control ? "ArrowLeft" : "Backspace")]) await page.keyboard.press(key, { delay: 30 });
    await page.keyboard.type(" later", { delay: 50 });
    federation.relay("SIGCONT");
    await page.locator(".save-status", { hasText: "Not all saved" }).first().waitFor();
    await page.keyboard.type(" today", { delay: 50 });
    const text = await until("his keys", async () => (await alice.texts(id)).find((it) => it.includes("today")));
    if (text !== "Wipe db1 today\nKeep db2") return `the host has ${show(text)}`;
  });
});
