// Offline, Bob makes Gina a reader, leaves the conversation, and closes the tab. When he next opens the app, the departure may be sent
// first. The role change is then refused, and he cannot make it again. It is a race, so it is tried often. With --control the tab stays open.
import { withPage } from "../harness/browser.mjs";
import { control, run, show, sleep, until, within } from "../harness/rig.mjs";

await run(async (federation) => {
  const [alice, bob, gina] = await Promise.all(["alice", "bob", "gina"].map((name) => federation.account(name, "alpha.test")));
  return withPage(bob.urls[0], bob, async (start) => {
    const context = start.context();
    await start.close();
    for (let i = 1; i <= (control ? 5 : 12); i++) {
      const id = await alice.create("Plans", [bob, gina]);
      const roleOf = async ({ address }) => (await alice.api("GET", `conversations/${id}/participants`)).participants.find((it) => it.address === address)?.role;
      let page = await context.newPage();
      let linked = true;
      await page.routeWebSocket(/./, (socket) => {
        const server = socket.connectToServer();
        socket.onMessage((frame) => (linked ? server.send(frame) : socket.close()));
      });
      await page.goto(`/#/${id}`);
      await page.getByRole("button", { name: /^People:/ }).click();
      linked = false;
      await page.getByLabel(`Role of ${gina.address}`).selectOption("reader");
      await page.keyboard.press("Escape");
      await page.getByRole("button", { name: "Conversation actions" }).click();
      await page.getByRole("menuitem", { name: "Leave conversation" }).click();
      await page.getByRole("dialog").getByRole("button", { name: "Leave" }).click();
      await page.getByText("On this device").waitFor();
      await sleep(1000);
      if (control) {
        linked = true;
      } else {
        await page.close();
        page = await context.newPage();
        await page.goto("/");
      }
      await until("Bob's departure", async () => !(await roleOf(bob)));
      if (!(await within(3000, async () => (await roleOf(gina)) === "reader")))
        return `try ${i}: Bob has left, and Gina is still an ${await roleOf(gina)}. The page says ${show(await page.locator(".toast, .notice, .unsaved").allInnerTexts())}`;
      await page.close();
    }
  });
}, 1);
