// The host is out of reach. Bob makes Carol, an owner, a reader, and his server holds that. He then continues the conversation in the
// app, and Carol is an owner there. With --control he calls the API without a list, which honours the held demotion.
import { chromium, using } from "../harness/pages.mjs";
import { control, run, until } from "../harness/rig.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const [bob, carol] = [await federation.account("bob", "beta.test"), await federation.account("carol", "beta.test")];
  const id = await alice.create("Plan", [bob, carol]);
  for (const { address } of [bob, carol]) await alice.api("PUT", `conversations/${id}/participants/${address}?wait=30`, { role: "owner" });
  return using(chromium(bob), async (page) => {
    const { raw } = page;
    await page.enter(id);
    await raw.getByRole("button", { name: /^People:/ }).click();
    const field = raw.getByLabel(`Role of ${carol.address}`);
    await until("the roles", async () => (await field.inputValue()) === "owner");
    federation.relay("SIGSTOP");
    await field.selectOption("reader");
    await until("it to be held", async () => (await page.status()) === "Held by your server");
    await page.keys("Escape");
    const inApp = async () => {
      await raw.locator("header.header").getByRole("button", { name: "Conversation actions" }).click();
      await raw.getByText("Continue in a new conversation").click();
      await raw.getByRole("button", { name: "Continue", exact: true }).click();
      return until("the successor", () => !raw.url().includes(id) && raw.url().split("#/")[1]);
    };
    const successor = control ? (await bob.api("POST", `conversations/${id}/successor`, {})).conversation : await inApp();
    const { participants } = await bob.api("GET", `conversations/${successor}/participants`);
    const { role } = participants.find((it) => it.address === carol.address);
    if (role !== "reader") return `Bob has made Carol a reader, and in the successor she is an ${role}`;
  });
});
