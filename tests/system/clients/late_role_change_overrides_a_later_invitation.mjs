// While the host is away, Alice picks Owner for Gina by mistake. She removes Gina, and adds her again as a reader.
// The host returns, and the waiting role change is made last: Gina is an owner, under "Saved". With --control the host is never away.
import { withPage } from "../harness/browser.mjs";
import { control, run, sleep, until } from "../harness/rig.mjs";

await run(async (federation) => {
  const host = await federation.account("host", "alpha.test");
  const alice = await federation.account("alice", "beta.test");
  const gina = await federation.account("gina", "beta.test");
  const id = await host.create("Plans", [alice, gina]);
  await host.api("PUT", `conversations/${id}/participants/${alice.address}`, { role: "owner" });
  return withPage(alice.urls[0], alice, async (page) => {
    const says = (label) => until(label, async () => (await page.locator(".save-status").first().innerText()).trim() === label);
    const role = page.getByLabel(`Role of ${gina.address}`);
    await page.goto(`/#/${id}`);
    await page.getByRole("button", { name: /^People:/ }).click();
    await role.locator("[value=owner]").waitFor({ state: "attached" });
    if (!control) federation.relay("SIGSTOP");
    await role.selectOption("owner");
    await sleep(1500);
    await page.getByRole("button", { name: `Remove ${gina.address}` }).click();
    await role.waitFor({ state: "detached" });
    await page.getByLabel("Addresses to add").fill(gina.address);
    await page.getByLabel("Role", { exact: true }).selectOption("reader");
    await page.getByRole("button", { name: "Add", exact: true }).click();
    await sleep(2500);
    const mustWait = !(await role.isVisible());
    federation.relay("SIGCONT");
    await says("Saved");
    // The dialog may turn the invitation down until the role change has its answer.
    if (mustWait) await page.getByRole("button", { name: "Add", exact: true }).click();
    await sleep(3000);
    await says("Saved");
    const { participants } = await host.api("GET", `conversations/${id}/participants`);
    const saved = participants.find((it) => it.address === gina.address)?.role;
    if (saved !== "reader") return `Gina was last added as a reader, and the host has her as ${saved}`;
  });
});
