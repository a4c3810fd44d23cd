// In Chromium, Alice adds letters inside a link that shows its own address, with an input method.
// The link shows the new address, and leads everyone to the old one. With --control the letters come from plain keys.
import { withPage } from "./browser.mjs";
import { control, run, show, sleep } from "./rig.mjs";
import { says, type } from "./tabs.mjs";

const [OLD, NEW] = ["https://example.org/menu", "https://example.org/lunchmenu"];

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const id = await alice.create();
  await alice.api("POST", `conversations/${id}/messages`, { spans: [{ text: "See " }, { text: OLD, attributes: { link: OLD } }, { text: " today" }] });
  return withPage(alice.urls[0], alice, async (page) => {
    const input = await page.context().newCDPSession(page);
    await page.locator("a.entry").click();
    await type(page, ".");
    for (let left = "menu today.".length; left > 0; left--) await page.keyboard.press("ArrowLeft", { delay: 30 });
    for (const text of control ? [] : ["l", "lu", "lun", "lunc", "lunch"]) {
      await input.send("Input.imeSetComposition", { text, selectionStart: text.length, selectionEnd: text.length });
      await sleep(150);
    }
    await (control ? page.keyboard.type("lunch", { delay: 150 }) : page.keyboard.insertText("lunch"));
    await sleep(3000);
    await says(page, "Saved");
    await page.reload();
    const href = await page.getByRole("link", { name: NEW, exact: true }).getAttribute("href");
    if (href !== NEW) return `after a reload, ${show(NEW)} leads to ${show(href)}`;
  });
}, 1);
