// The host is away, and Bob sets his held typing aside. The host returns, and that typing is saved. In a later outage he types again, and sets nothing aside.
// In any other conversation his page then says "Saved: all that you have typed on this device is saved". With --control he never set anything aside.
import { chromium, using } from "../harness/pages.mjs";
import { control, run, show, sleep, until } from "../harness/rig.mjs";

await run(async (federation) => {
  const [ann, bob] = [await federation.account("ann", "alpha.test"), await federation.account("bob", "beta.test")];
  const [shared, own] = [await ann.create("Plan", [bob]), await bob.create("Notes")];
  return using(chromium(bob), async (page) => {
    const typeInOutage = async (words) => {
      await page.enter(shared);
      federation.relay("SIGSTOP");
      await page.type(words);
      await until("Held", async () => (await page.status()) === "Held by your server");
    };
    await typeInOutage(" first");
    if (!control) await page.raw.getByRole("button", { name: "Set aside" }).click({ timeout: 100_000 });
    federation.relay("SIGCONT");
    await page.saved();
    await page.enter(own);
    await sleep(20_000);
    await typeInOutage(" second");
    await page.enter(own);
    await sleep(15_000);
    const [status, [text]] = [await page.status(), await ann.texts(shared)];
    if (status === "Saved") return `the page says ${show(status)}, while the host has only ${show(text)}, without "second"`;
  });
});
