// With his server stalled, Bob presses Add and, while it says "Adding…", presses the browser's Back. The invitation is dropped, with a toast.
// With LEAVE=blank he goes to about:blank, and with LEAVE=close the tab closes without `beforeunload`: it is then dropped without a word.
// With --control he first closes the dialog.
import { withPage } from "./browser.mjs";
import { control, run, show, sleep, within } from "./rig.mjs";

const TRIES = 4;

await run(async (federation) => {
  const [bob, gina] = await Promise.all(["bob", "gina"].map((name) => federation.account(name, "alpha.test")));
  return withPage(bob.urls[0], bob, async (start) => {
    const context = start.context();
    await start.close();
    const dropped = [];
    for (let i = 0; i < TRIES; i++) {
      const id = await bob.create("Plans");
      const page = await context.newPage();
      const said = [];
      page.on("dialog", (dialog) => (said.push(dialog.type()), void sleep(500).then(() => dialog.accept())));
      await page.goto("/");
      await page.locator(`a[href="#/${id}"]`).click();
      await page.getByRole("button", { name: /^People:/ }).click();
      await page.getByLabel("Addresses to add").fill(gina.address);
      await sleep(500);
      federation.signal("alpha.test", "SIGSTOP");
      await page.getByRole("button", { name: "Add", exact: true }).click();
      await sleep(200);
      if (control) await page.keyboard.press("Escape");
      await sleep(300);
      if (process.env.LEAVE === "blank") await page.goto("about:blank");
      else if (process.env.LEAVE === "close") await page.close();
      else await page.goBack();
      await sleep(1000);
      if (!page.isClosed()) said.push(...(await page.locator(".toast").allInnerTexts()));
      federation.signal("alpha.test", "SIGCONT");
      const next = await context.newPage();
      await next.goto(`/#/${id}`);
      if (!(await within(10_000, async () => (await gina.api("GET", `conversations/${id}`)).status === 200)))
        dropped.push([...said, (await next.locator(".save-status").first().innerText()).trim()]);
      await next.close();
      await page.close();
    }
    if (dropped.length > 0) return `${dropped.length} of ${TRIES} invitations were dropped. The pages said ${show(dropped)}`;
  });
}, 1);
