// While the host is away, Bob makes Gina a reader in one tab: "Held by your server". That tab's process stops, and the host returns and saves it.
// In a new tab, which shows her as a reader, he removes her and types on. Neither is ever sent, even after a reload, though all servers are up.
// With --control the first tab is not stopped.
import { withPage } from "../harness/browser.mjs";
import { control, run, show, sleep, until, within } from "../harness/rig.mjs";
import { freeze, inPeople, openTab, says, status, type } from "../harness/tabs.mjs";

/** Chromium runs the service worker in the first tab's process. Stopped with it, it would keep every new tab from loading. */
const NO_WORKER = { serviceWorkers: "block" };

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const [bob, gina] = await Promise.all(["bob", "gina"].map((name) => federation.account(name, "beta.test")));
  const id = await alice.create("Plans:", [bob, gina]);
  const role = async () => (await alice.api("GET", `conversations/${id}/participants`)).participants.find((it) => it.address === gina.address)?.role;
  return withPage(bob.urls[0], bob, async (first) => {
    await first.goto(`/#/${id}`);
    await first.locator("article:not(.draft)").waitFor();
    federation.relay("SIGSTOP");
    await inPeople(first, () => first.getByLabel(`Role of ${gina.address}`).selectOption("reader"));
    await says(first, "Held by your server");
    const thaw = control ? undefined : await freeze(first);
    try {
      federation.relay("SIGCONT");
      await until("the role change", async () => (await role()) === "reader");
      await sleep(3000);
      const second = await openTab(first.context(), id);
      await inPeople(second, () => second.getByRole("button", { name: `Remove ${gina.address}` }).click());
      await type(second, " budget");
      const isDone = async () => !(await role()) && (await alice.texts(id))[0] === "Plans: budget";
      if (await within(20_000, isDone)) return;
      await second.reload();
      if (await within(20_000, isDone)) return;
      const notices = await second.locator(".notice").allInnerTexts();
      return `after 40 s and a reload Gina is still a ${await role()}, the host has ${show(await alice.texts(id))}, and the page says ${show([await status(second), ...notices])}`;
    } finally {
      thaw?.();
    }
  }, NO_WORKER);
});
