// Bob's server is out of his reach for a few seconds. He deletes a password in one tab, and then adds Cat in another. The second tab connects
// first, so the invitation is saved before the deletion, and Cat reads the password for good. With --refused he is online, the host is away, and
// it refuses the deletion, which crossed a lock: Cat is added all the same. With --control he does both in one tab.
// Tags: known issue
import { withPage } from "../harness/browser.mjs";
import { control, run, sleep, until, within } from "../harness/rig.mjs";
import { inPeople, openTab, says, type } from "../harness/tabs.mjs";

const isRefused = process.argv.includes("--refused");

await run(async (federation) => {
  const [ann, cat] = [await federation.account("ann", "alpha.test"), await federation.account("cat", "alpha.test")];
  const bob = await federation.account("bob", "beta.test");
  const id = await ann.create("hunter2", [bob]);
  const C = `conversations/${id}`;
  await withPage(bob.urls[0], bob, async (start) => {
    const tab = async () => {
      const page = await openTab(start.context(), id);
      const link = { up: true, sockets: [] };
      await page.routeWebSocket(/socket/, (socket) => (link.up ? link.sockets.push(socket, socket.connectToServer()) : socket.close()));
      await page.reload();
      await says(page, "Saved");
      return { page, link };
    };
    const [second, first] = [await tab(), await tab()];
    await start.close();
    await type(first.page, " ");
    await until("it is saved", async () => (await ann.texts(id))[0] === "hunter2 ");
    if (isRefused) {
      federation.relay("SIGSTOP");
      const client = ann.client();
      const conversation = client.open(id);
      await until("it loads", () => conversation.canEdit);
      conversation.edit((edits) => edits.lock(conversation.document.messages[0], true));
      await until("the lock", () => conversation.saveState === "saved");
      client.close();
    } else {
      for (const { link } of [first, second]) {
        link.up = false;
        for (const socket of link.sockets) await socket.close();
      }
    }
    for (const key of ["Control+Home", "Control+Shift+ArrowRight", "Delete"]) await first.page.keyboard.press(key);
    await says(first.page, isRefused ? "Held by your server" : "On this device");
    await sleep(1000);
    const { page } = control ? first : second;
    await inPeople(page, async () => {
      await page.locator("[name=people]").fill(cat.address);
      await page.getByRole("button", { name: "Add", exact: true }).click();
      await until("the page takes it", async () => (await page.locator("[name=people]").inputValue()) === "");
    });
    await sleep(1000);
    federation.relay("SIGCONT");
    const isIn = async () => (await cat.api("GET", C)).status === 200;
    second.link.up = true;
    await within(10_000, isIn);
    first.link.up = true;
    if (!isRefused) await until("Cat is in", isIn), await says(first.page, "Saved");
  });
  const { status, history } = await cat.api("GET", `${C}/participants`);
  if (status !== 200) return;
  const { messages } = await cat.api("GET", `${C}?version=${Math.max(1, history.from)}`);
  if (messages[0].text.includes("hunter2")) return "Cat reads the password that Bob deleted before he added her";
});
