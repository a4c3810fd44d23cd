// Bob is typing the title. Ann makes him a reader: the rest of his words are dropped, under "Saved". In another conversation, which she erases
// instead, they act as shortcuts, and make a new conversation. With --control he types in the message, where they are kept.
import { withPage } from "../harness/browser.mjs";
import { control, run, show, sleep, until } from "../harness/rig.mjs";
import { says, status, type } from "../harness/tabs.mjs";

const REST = "check the pool";

await run(async (federation) => {
  const [ann, bob] = [await federation.account("ann", "alpha.test"), await federation.account("bob", "alpha.test")];
  const wrong = [];
  for (const erases of [false, true]) {
    const id = await ann.create("Notes", [bob]);
    await withPage(bob.urls[0], bob, async (page) => {
      await page.goto(`/#/${id}`);
      await type(page, "");
      if (!control) await page.getByLabel("Title", { exact: true }).click();
      await page.keyboard.type("Outage");
      await until("it is saved", async () => show(await ann.api("GET", `conversations/${id}`)).includes("Outage"));
      await says(page, "Saved");
      const answer = erases
        ? await ann.api("POST", `conversations/${id}/erasure`, { confirm: id })
        : await ann.api("PUT", `conversations/${id}/participants/${bob.address}`, { role: "reader" });
      if (answer.status >= 300) throw new Error(show(answer));
      await sleep(1500);
      await page.keyboard.type(REST, { delay: 80 });
      await sleep(1500);
      if (!page.url().includes(id)) wrong.push(`after an erasure his keys made a conversation called ${show(await page.getByLabel("Title", { exact: true }).inputValue())}`);
      else if (!(await page.locator(".kept-text").allTextContents()).includes(REST)) wrong.push(`his keys are nowhere, and the page says ${show(erases ? await page.locator("main").innerText() : await status(page))}`);
    });
  }
  return wrong.join("; ");
}, 1);
