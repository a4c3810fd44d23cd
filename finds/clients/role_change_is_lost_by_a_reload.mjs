// Bob makes Gina a reader while his browser is offline. The status says "On this device", which survives a reload.
// He reloads: the status says "Saved", and Gina is still an editor. With --control he does not reload.
import { withPage } from "./browser.mjs";
import { control, run, sleep, until, within } from "./rig.mjs";

await run(async (federation) => {
  const bob = await federation.account("bob", "alpha.test");
  const gina = await federation.account("gina", "alpha.test");
  const id = await bob.create("Plans", [gina]);
  const role = async () => (await bob.api("GET", `conversations/${id}/participants`)).participants.find((it) => it.address === gina.address).role;
  return withPage(bob.urls[0], bob, async (page) => {
    let linked = true;
    await page.routeWebSocket(/./, (socket) => {
      const server = socket.connectToServer();
      socket.onMessage((frame) => (linked ? server.send(frame) : socket.close()));
    });
    page.on("dialog", (dialog) => dialog.accept());
    const says = (label) => until(label, async () => (await page.locator(".save-status").first().innerText()).trim() === label);
    await page.goto(`/#/${id}`);
    await page.reload();
    await page.getByRole("button", { name: /^People:/ }).click();
    linked = false;
    await page.getByLabel(`Role of ${gina.address}`).selectOption("reader");
    await page.keyboard.press("Escape");
    await says("On this device");
    await sleep(500);
    if (!control) await page.reload();
    linked = true;
    await page.getByRole("button", { name: /^People:/ }).waitFor();
    await says("Saved");
    if (!(await within(15_000, async () => (await role()) === "reader"))) return `the page says Saved, and Gina is still an ${await role()}`;
  });
}, 1);
