// The host is out of reach. Bob makes Carol an editor, and then removes her. His tab's socket loses that, so it waits on his device. He continues the
// conversation in another tab, and Carol is an editor there. With --control he does so in the same tab. --reload reloads that tab first.
import { chromium, using } from "../harness/pages.mjs";
import { control, run, sleep, until } from "../harness/rig.mjs";

const [reloads, demotes] = ["--reload", "--demote"].map((it) => process.argv.includes(it));

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const [bob, carol] = [await federation.account("bob", "beta.test"), await federation.account("carol", "beta.test")];
  const id = await alice.create("Plan", [bob, carol]);
  for (const { address } of [bob, carol]) await alice.api("PUT", `conversations/${id}/participants/${address}?wait=30`, { role: "owner" });
  return using(chromium(bob), async (page) => {
    let { raw } = page;
    let loses = false;
    await raw.routeWebSocket(/./, (socket) => {
      const server = socket.connectToServer();
      socket.onMessage((frame) => (loses && frame.includes(carol.address)) || server.send(frame));
    });
    await raw.reload();
    await page.enter(id);
    await raw.getByRole("button", { name: /^People:/ }).click();
    const field = raw.getByLabel(`Role of ${carol.address}`);
    await until("the roles", async () => (await field.inputValue()) === "owner");
    federation.relay("SIGSTOP");
    await field.selectOption("editor");
    await until("it to be held", async () => (await page.status()) === "Held by your server");
    loses = true;
    if (demotes) await field.selectOption("reader");
    else await raw.getByRole("button", { name: `Remove ${carol.address}` }).click();
    await until("it to be stored", async () => (await page.status()) === "On this device", 10_000);
    await page.keys("Escape");
    loses = !reloads;
    if (reloads) await raw.reload();
    else if (!control) await (raw = await raw.context().newPage()).goto(`/#/${id}`);
    await sleep(4000);
    await raw.locator("header.header").getByRole("button", { name: "Conversation actions" }).click();
    await raw.getByRole("menu").getByText("Continue in a new conversation").click();
    await raw.getByRole("button", { name: "Continue", exact: true }).click();
    const successor = await until("the successor", () => !raw.url().includes(id) && raw.url().split("#/")[1]);
    const { participants } = await bob.api("GET", `conversations/${successor}/participants`);
    const role = participants.find((it) => it.address === carol.address)?.role;
    if (role !== (demotes ? "reader" : undefined)) return `Bob has ${demotes ? "demoted" : "removed"} Carol, and in the successor she is an ${role}`;
  }).finally(() => federation.relay("SIGCONT"));
});
