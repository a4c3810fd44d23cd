// The host runs 0.6.0, and Bob's domain has finished its upgrade. His dialog says "Everyone loses 1 message". He writes two more on another
// device, and presses Erase. All three are erased. With --control the host runs this release.
import { execFileSync, spawn } from "node:child_process";
import path from "node:path";

const present = path.resolve(process.env.LATTICE ?? "target/current/bin/lattice");
const isOld = !process.argv.includes("--control");
if (isOld) process.env.LATTICE = execFileSync("tests/system/release", ["0.6.0"], { encoding: "utf8" }).trim();
const { withPage } = await import("../harness/browser.mjs");
const { run, show, sleep, until } = await import("../harness/rig.mjs");

await run(async (federation) => {
  if (isOld) {
    const beta = federation.domain("beta.test");
    const env = { ...process.env, LATTICE_JAVA_OPTS: "-Xmx768m" };
    await federation.kill("beta.test");
    for (const i of [0, 1, 2]) beta.pids[i] = spawn(present, ["node", beta.configs[i]], { env, stdio: "ignore" }).pid;
    await federation.start("beta.test");
    await until("the upgrade to finish", () => execFileSync(present, ["finish-upgrade"], { env: { ...env, LATTICE_CONFIG: beta.configs[0] } }));
  }
  const [ann, bob] = [await federation.account("ann", "alpha.test"), await federation.account("bob", "beta.test")];
  const id = await ann.create("Notes", [bob]);
  const post = (text) => bob.api("POST", `conversations/${id}/messages?wait=30`, { text });
  await post("One");
  return withPage(bob.urls[0], bob, async (page) => {
    await page.goto(`/#/${id}`);
    await page.getByRole("button", { name: "Conversation actions" }).click();
    await page.getByRole("menu").getByText("Erase messages").click();
    await page.getByLabel("Which").selectOption(bob.address);
    const counted = page.getByText("Everyone loses 1 message");
    await counted.waitFor();
    await post("Two");
    await post("Three");
    if (!(await counted.isVisible())) throw new Error("the dialog has counted again");
    await page.getByRole("button", { name: "Erase", exact: true }).click();
    await until("the erasure", async () => !(await ann.texts(id)).includes("One"));
    await sleep(8000);
    const texts = await ann.texts(id);
    console.log(show(await page.getByRole("dialog").allInnerTexts()));
    if (!texts.includes("Two") || !texts.includes("Three")) return `he confirmed 1 message, and what is left is ${show(texts)}`;
  });
});
