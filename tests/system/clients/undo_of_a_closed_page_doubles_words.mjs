// Offline, Bob deletes " now" by mistake, presses Ctrl+Z, and closes the tab. Ann does the same online. When he opens the conversation
// again, "Pay now now" is saved. With --control his tab stays open until he is back.
import { withPage } from "../harness/browser.mjs";
import { control, run, show, sleep, until, within } from "../harness/rig.mjs";

await run(async (federation) => {
  const ann = await federation.account("ann", "alpha.test");
  const bob = await federation.account("bob", "alpha.test");
  const id = await ann.create("Pay now", [bob]);
  const says = (page, label) => until(label, async () => (await page.locator(".save-status").first().innerText()).trim() === label);
  const open = async (page) => {
    await page.goto(`/#/${id}`);
    await page.locator("article .line", { hasText: "Pay" }).click();
    await sleep(300);
    return page;
  };
  const slip = async (page) => {
    for (const key of ["End", ...Array(4).fill("Shift+ArrowLeft"), "Backspace", "Control+z"]) await page.keyboard.press(key, { delay: 50 });
  };
  return withPage(ann.urls[0], ann, (anns) =>
    withPage(bob.urls[0], bob, async (bobs) => {
      const context = bobs.context();
      const sockets = [];
      let isOnline = true;
      await context.routeWebSocket(/./, (socket) => (isOnline ? sockets.push(socket, socket.connectToServer()) : socket.close()));
      await bobs.reload();
      for (const page of [anns, bobs]) await open(page);
      isOnline = false;
      for (const socket of sockets) await socket.close();
      await slip(bobs);
      await says(bobs, "On this device");
      if (!control) await bobs.close();
      await slip(anns);
      await sleep(500);
      await says(anns, "Saved");
      isOnline = true;
      await says(control ? bobs : await open(await context.newPage()), "Saved");
      await sleep(2000);
      if (!(await within(5000, async () => (await ann.texts(id))[0] === "Pay now"))) return `the host has ${show(await ann.texts(id))}`;
    }),
  );
}, 1);
