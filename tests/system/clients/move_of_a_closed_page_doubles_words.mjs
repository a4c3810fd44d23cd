// Bob has the conversation in two tabs. Offline, he adds " days" to "Due in 5", looks at his inbox and comes back, while Ann types "7" over "5".
// Once he is online both tabs move " days" behind the "7", and the relay stalls. The page says "Held by your server", so he closes the tabs.
// "Due in 7 days days" is saved, and his next page leaves it so. With CASE=deleted he has one tab, and Ann deletes " days" during the
// stall, before the move is saved: the words come back. With --control he keeps the tabs open.
import { withPage } from "../harness/browser.mjs";
import { control, plain, run, show, sleep, until, within } from "../harness/rig.mjs";

const isDeleted = process.env.CASE === "deleted";

await run(async (federation) => {
  const ann = await federation.account("ann", "alpha.test");
  const bob = await federation.account("bob", "beta.test");
  const id = await ann.create("Due in 5", [bob]);
  const anns = ann.client().open(id);
  await until("the conversation", () => anns.canEdit);
  const [message] = anns.document.messages;
  return withPage(bob.urls[0], bob, async (first) => {
    const context = first.context();
    let held;
    await context.routeWebSocket(/./, (socket) => {
      const server = socket.connectToServer();
      const pass = (send) => (held ? held.push(send) : send());
      socket.onMessage((data) => pass(() => server.send(data)));
      server.onMessage((data) => pass(() => socket.send(data)));
    });
    const line = (tab) => tab.locator("article .line", { hasText: "Due" });
    const open = async (tab) => (await tab.goto(`/#/${id}`), await line(tab).waitFor(), tab);
    const tabs = [first, ...(isDeleted ? [] : [await context.newPage()])];
    await first.reload();
    for (const tab of tabs) await open(tab);
    await line(first).click();
    await sleep(300);

    held = [];
    const [five] = message.items.slice(7);
    anns.edit((edits) => (edits.insert(message, five, plain("7")), edits.delete(message, [five])));
    await until("Ann's digit", () => anns.saveState === "saved");
    await first.keyboard.press("End");
    await first.keyboard.type(" days", { delay: 30 });
    if (!isDeleted) {
      await first.goto("/#/");
      await sleep(700);
      await first.goto(`/#/${id}`);
      await sleep(300);
    }
    const sends = held;
    held = undefined;
    for (const send of sends) send();
    await until("Bob's word", async () => (await bob.texts(id))[0] === "Due in  days7");
    federation.relay("SIGSTOP");
    if (isDeleted) anns.edit((edits) => edits.delete(message, message.items.slice(7, 12)));
    const texts = () => Promise.all(tabs.map((tab) => line(tab).textContent()));
    const mover = await until("the move", async () => tabs[(await texts()).indexOf("Due in 7 days")], 15_000);
    // Time for the other tab to move them too, which it must not.
    await sleep(3000);
    await until("Held", async () => (await mover.locator(".save-status").first().innerText()).trim() === "Held by your server");
    if (!control) for (const tab of tabs) await tab.close();
    federation.relay("SIGCONT");
    await sleep(3000);
    await open(await context.newPage());
    await sleep(3000);
    const expected = isDeleted ? "Due in 7" : "Due in 7 days";
    if (!(await within(5000, () => message.text === expected))) return `the host has ${show(message.text)}`;
  });
});
