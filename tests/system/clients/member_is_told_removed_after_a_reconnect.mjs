// While Bob's device is off the network for a few seconds, Ann replaces her list of people with a group: she adds the group, and then removes
// Bob, who is in it. He has had access throughout. Back online, his library says "removed" for good. His page drops the keys that he
// types until it has loaded the conversation again, and with `_open` it may never do that. With --control he is online, and carries on.
import { control, run, show, sleep, until } from "../harness/rig.mjs";
import { withPage } from "../harness/browser.mjs";
import { type } from "../harness/tabs.mjs";

const TEXT = " The pool was full from ten to eleven, and we raised it.";

await run(async (federation) => {
  const ann = await federation.account("ann", "alpha.test");
  const wrong = [];
  for (const group of ["_all", "_open"]) {
    const bob = await federation.account("bob", "alpha.test");
    const id = await ann.create("Notes", [bob]);
    const client = bob.client();
    const conversation = client.open(id);
    await until("it loads", () => conversation.canEdit);
    await withPage(bob.urls[0], bob, async (page) => {
      const link = { up: true, sockets: [] };
      await page.routeWebSocket(/socket/, (socket) => (link.up ? link.sockets.push(socket, socket.connectToServer()) : socket.close()));
      await page.reload();
      await page.goto(`/#/${id}`);
      await type(page, ";");
      await page.keyboard.press("Backspace");
      await page.keyboard.type(":");
      await until("it is saved", async () => (await ann.texts(id))[0] === "Notes:");
      await sleep(1000);
      if (!control) {
        link.up = false;
        client.link.cut();
        await page.context().setOffline(true);
        for (const socket of link.sockets) await socket.close();
      }
      await ann.api("POST", `conversations/${id}/messages`, { text: "Everyone can edit this now." });
      await ann.api("PUT", `conversations/${id}/participants/${group}@alpha.test`, { role: "editor" });
      await ann.api("DELETE", `conversations/${id}/participants/${bob.address}`);
      await sleep(3000);
      link.up = true;
      client.link.mend();
      await page.context().setOffline(false);
      await page.keyboard.type(TEXT, { delay: 120 });
      await sleep(5000);
      const [text] = await bob.texts(id);
      if (text !== `Notes:${TEXT}`) wrong.push(`${group}: of his typing the host has ${show(text)}`);
      if ((await page.locator("main").innerText()).includes("no longer in this")) wrong.push(`${group}: the page says that he is no longer in it`);
    });
    if (!conversation.canEdit) wrong.push(`${group}: the library says ${conversation.access}`);
    client.close();
  }
  return wrong.join("; ");
}, 1);
