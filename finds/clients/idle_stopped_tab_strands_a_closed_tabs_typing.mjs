// Bob has an idle tab with the inbox, whose process stops. In another he types while his server is down, closes it, and opens the app once the server is back.
// The stopped tab is first in the queue for the old page's lock, so no page ever gets that typing: it is not shown, listed or sent.
// With --control the idle tab is not stopped.
import { withPage } from "./browser.mjs";
import { control, run, show, sleep, within } from "./rig.mjs";
import { freeze, openTab, says, status, type } from "./tabs.mjs";

await run(async (federation) => {
  const bob = await federation.account("bob", "alpha.test");
  const id = await bob.create("Agenda:");
  return withPage(bob.urls[0], bob, async (idle) => {
    const context = idle.context();
    await idle.locator(`a[href="#/${id}"]`).waitFor();
    const writing = await openTab(context, id);
    await sleep(1000);
    const thaw = control ? undefined : await freeze(idle);
    try {
      await federation.kill("alpha.test");
      await type(writing, " budget");
      await says(writing, "On this device");
      await sleep(1000);
      await writing.close();
      await federation.start("alpha.test");
      const next = await openTab(context, id);
      if (await within(30_000, async () => (await bob.texts(id))[0] === "Agenda: budget")) return;
      const shown = await next.locator("article:not(.draft) [role=textbox], .notice").allInnerTexts();
      return `after 30 s the host has ${show(await bob.texts(id))}, and the next tab shows ${show(shown)} under ${show(await status(next))}`;
    } finally {
      thaw?.();
    }
  });
}, 1);
