// Offline, Bob makes Gina an owner in one tab and closes it. In his other tab he corrects that to reader: "On this device".
// He closes that too, and later opens the app online. About every second time neither change is ever sent, so several people are tried.
// With --control he makes both changes in one tab.
import { withPage } from "./browser.mjs";
import { control, run, show, sleep, until, within } from "./rig.mjs";

const TRIES = 6;

await run(async (federation) => {
  const bob = await federation.account("bob", "alpha.test");
  const gina = await federation.account("gina", "alpha.test");
  return withPage(bob.urls[0], bob, async (start) => {
    const context = start.context();
    await start.close();
    let linked = true;
    const sockets = [];
    await context.routeWebSocket(/./, (socket) => {
      if (!linked) return void socket.close();
      socket.connectToServer();
      sockets.push(socket);
    });
    const status = async (page) => (await page.locator(".save-status").first().innerText()).trim();
    const open = async (id) => {
      const page = await context.newPage();
      await page.goto(`/#/${id}`);
      await page.getByRole("button", { name: /^People:/ }).click();
      return page;
    };
    const choose = async (page, role) => {
      await page.getByLabel(`Role of ${gina.address}`).selectOption(role);
      await until("On this device", async () => (await status(page)) === "On this device");
      await sleep(1000);
    };
    for (let i = 1; i <= (control ? 3 : TRIES); i++) {
      const id = await bob.create("Plans", [gina]);
      const role = async () => (await bob.api("GET", `conversations/${id}/participants`)).participants.find((it) => it.address === gina.address).role;
      const [first, second] = [await open(id), await open(id)];
      linked = false;
      for (const socket of sockets.splice(0)) await socket.close().catch(() => {});
      await choose(control ? second : first, "owner");
      await first.close();
      await second.getByText("Not changed yet").waitFor();
      await choose(second, "reader");
      await second.close();
      linked = true;
      const page = await open(id);
      if (!(await within(20_000, async () => (await role()) === "reader"))) {
        await page.reload();
        await sleep(10_000);
        const notices = await page.locator(".notice").allInnerTexts();
        return `try ${i}: online for 30 s, with a reload, Gina is still an ${await role()}. The page says ${show([await status(page), ...notices])}`;
      }
      await until("Saved", async () => (await status(page)) === "Saved");
      await page.close();
    }
  });
}, 1);
