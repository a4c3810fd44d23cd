// Bob's browser is off the network for a few seconds. He finishes a sentence, deletes a password from the message, and only then adds Cat under
// People, where the page says that she cannot read what was deleted. No server fails. Back online, the invitation is saved before the deletion,
// and Cat reads the password in the history for good. With --control his browser is online.
import { withPage } from "../harness/browser.mjs";
import { control, run, sleep, until } from "../harness/rig.mjs";
import { inPeople, says, type } from "../harness/tabs.mjs";

await run(async (federation) => {
  const ann = await federation.account("ann", "alpha.test");
  const wrong = [];
  for (const domain of ["alpha.test", "beta.test"]) {
    const [bob, cat] = [await federation.account("bob", domain), await federation.account("cat", "alpha.test")];
    const id = await ann.create("hunter2", [bob]);
    await withPage(bob.urls[0], bob, async (page) => {
      const link = { up: true, sockets: [] };
      await page.routeWebSocket(/socket/, (socket) => (link.up ? link.sockets.push(socket, socket.connectToServer()) : socket.close()));
      await page.reload();
      await page.goto(`/#/${id}`);
      await type(page, " ");
      await until("it is saved", async () => (await ann.texts(id))[0] === "hunter2 ");
      if (!control) {
        link.up = false;
        await page.context().setOffline(true);
        for (const socket of link.sockets) await socket.close();
      }
      await page.keyboard.type("The pool was full from ten to eleven.", { delay: 100 });
      await page.keyboard.press("Control+Home");
      await page.keyboard.press("Control+Shift+ArrowRight");
      await page.keyboard.press("Delete");
      await until("the page shows it deleted", async () => !(await page.locator("article").first().innerText()).includes("hunter2"));
      await sleep(2000);
      await inPeople(page, async () => {
        await page.locator("[name=people]").fill(cat.address);
        await page.getByRole("button", { name: "Add", exact: true }).click();
        await until("the page takes it", async () => (await page.locator("[name=people]").inputValue()) === "");
      });
      await sleep(1000);
      link.up = true;
      await page.context().setOffline(false);
      await until("Cat is in", async () => (await cat.api("GET", `conversations/${id}`)).status === 200);
      await says(page, "Saved");
    });
    const { history } = await cat.api("GET", `conversations/${id}/participants`);
    const first = await cat.api("GET", `conversations/${id}?version=${Math.max(1, history.from)}`);
    if (history.shared || (await cat.texts(id))[0].includes("hunter2")) throw new Error("the password is not deleted and hidden");
    if (first.messages[0].text.includes("hunter2")) wrong.push(`${domain} (history from ${history.from}: "${first.messages[0].text}")`);
  }
  return wrong.length > 0 && `Cat reads the password that was deleted before she was added, by someone of ${wrong.join(" and ")}`;
});
