// Bob invites a mistyped address and ticks an item. Both are refused. Then Alice ticks that item, and Bob presses Ctrl+Z.
// Her tick is taken away for everyone. With --control Bob has not ticked it.
import { withPage } from "./browser.mjs";
import { control, run, show, sleep, until } from "./rig.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const bob = await federation.account("bob", "beta.test");
  const id = await alice.create(undefined, [bob]);
  await alice.api("POST", `conversations/${id}/messages`, { spans: [{ text: "To do" }, { text: "\n", attributes: { line: "check" } }, { text: "Pay rent" }] });
  const saved = async () => show((await alice.api("GET", `conversations/${id}`)).messages[0].spans);
  const enter = async (page) => {
    await page.locator("article li").click();
    await sleep(300);
  };
  return withPage(bob.urls[0], bob, (bobs) =>
    withPage(alice.urls[0], alice, async (alices) => {
      const says = (label) => until(label, async () => (await bobs.locator(".save-status").first().innerText()).includes(label));
      for (const page of [alices, bobs]) await page.goto(`/#/${id}`);
      await enter(bobs);
      await bobs.keyboard.type(" now", { delay: 50 });
      await until("his word", async () => (await saved()).includes("rent now"));
      await bobs.getByRole("button", { name: /^People:/ }).click();
      federation.relay("SIGSTOP");
      await bobs.getByLabel("Addresses to add").fill("crol@alpha.test");
      await bobs.getByRole("button", { name: "Add", exact: true }).click();
      await says("Held by your server");
      await bobs.keyboard.press("Escape");
      await enter(bobs);
      if (!control) await bobs.keyboard.press("Control+Alt+Enter");
      federation.relay("SIGCONT");
      await bobs.getByText("crol@alpha.test").or(bobs.getByText("not saved")).first().waitFor();
      await bobs.locator("[data-checked=false]").waitFor();

      await enter(alices);
      await alices.keyboard.press("Control+Alt+Enter");
      await bobs.locator("[data-checked=true]").waitFor();
      await bobs.keyboard.press("Control+z");
      await sleep(2000);
      if (!(await saved()).includes("checked")) return `Bob's undo took Alice's tick: the host has ${await saved()}`;
    }),
  );
});
