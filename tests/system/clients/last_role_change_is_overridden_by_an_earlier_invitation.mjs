// Offline, Alice changes Gina's role, removes her, adds her again as an owner, and then makes her a reader.
// The last change joins the first one's writer, which is sent ahead of the invitation: Gina ends as an owner, under "Saved".
// AWAY=host pauses the relay instead. With --control the first role change is left out.
import { withPage } from "../harness/browser.mjs";
import { control, run, sleep, until } from "../harness/rig.mjs";

await run(async (federation) => {
  const host = await federation.account("host", "alpha.test");
  const alice = await federation.account("alice", "beta.test");
  const gina = await federation.account("gina", "beta.test");
  const id = await host.create("Plans", [alice, gina]);
  await host.api("PUT", `conversations/${id}/participants/${alice.address}`, { role: "owner" });
  const isHostAway = process.env.AWAY === "host";
  return withPage(alice.urls[0], alice, async (page) => {
    const says = (label) => until(label, async () => (await page.locator(".save-status").first().innerText()).trim() === label);
    const role = page.getByLabel(`Role of ${gina.address}`);
    await page.goto(`/#/${id}`);
    await page.getByRole("button", { name: /^People:/ }).click();
    await role.locator("[value=owner]").waitFor({ state: "attached" });
    if (isHostAway) federation.relay("SIGSTOP");
    else await federation.kill("beta.test");
    if (!control) await role.selectOption("reader");
    await sleep(1500);
    await page.getByRole("button", { name: `Remove ${gina.address}` }).click();
    await role.waitFor({ state: "detached" });
    await page.getByLabel("Addresses to add").fill(gina.address);
    await page.getByLabel("Role", { exact: true }).selectOption("owner");
    await page.getByRole("button", { name: "Add", exact: true }).click();
    await role.selectOption("reader");
    await says(isHostAway ? "Held by your server" : "On this device");
    if ((await role.inputValue()) !== "reader") throw new Error("the dialog does not show the last choice");
    if (isHostAway) federation.relay("SIGCONT");
    else await federation.start("beta.test");
    await says("Saved");
    await sleep(3000);
    await says("Saved");
    const { participants } = await host.api("GET", `conversations/${id}/participants`);
    const saved = participants.find((it) => it.address === gina.address)?.role;
    if (saved !== "reader") return `Gina was last made a reader, the page says "Saved", and the host has her as ${saved}`;
  });
});
