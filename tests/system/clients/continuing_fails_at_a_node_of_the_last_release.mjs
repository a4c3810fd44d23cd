// During the upgrade a page of this release reaches a node of 0.5.0. The host is out of reach, and Bob's server holds words from his other device, which is
// when the app offers to continue the conversation. The dialog must not fail. With --control nothing is held.
import { execFileSync, spawn } from "node:child_process";
import path from "node:path";

const present = path.resolve(process.env.LATTICE ?? "target/current/bin/lattice");
process.env.LATTICE = execFileSync("tests/system/release", ["0.5.0"], { encoding: "utf8" }).trim();
const { chromium, using } = await import("../harness/pages.mjs");
const { control, run, within } = await import("../harness/rig.mjs");

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const bob = await federation.account("bob", "beta.test");
  const id = await alice.create("Plan", [bob]);
  const beta = federation.domain("beta.test");
  await federation.kill("beta.test", [0]);
  const env = { ...process.env, LATTICE_JAVA_OPTS: "-Xmx768m -XX:TieredStopAtLevel=1" };
  beta.pids[0] = spawn(present, ["node", beta.configs[0]], { env, stdio: "ignore" }).pid;
  await federation.start("beta.test");
  return using(chromium(bob), async (page) => {
    const { raw } = page;
    await page.enter(id);
    await federation.kill("beta.test", [0]);
    await page.type(" A");
    await page.saved();
    federation.relay("SIGSTOP");
    if (!control) {
      await bob.api("POST", `conversations/${id}/messages?wait=0`, { text: "From my phone" });
    }
    await raw.locator("header.header").getByRole("button", { name: "Conversation actions" }).click();
    await raw.getByText("Continue in a new conversation").click();
    await raw.waitForTimeout(12_000);
    await raw.getByRole("button", { name: "Continue", exact: true }).click();
    if (!(await within(30_000, () => !raw.url().includes(id)))) return `no successor, and the dialog says ${JSON.stringify(await raw.getByRole("dialog").innerText())}`;
  });
}, 2, "-Xms128m -Xmx768m -XX:TieredStopAtLevel=1");
