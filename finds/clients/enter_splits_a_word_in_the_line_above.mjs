// Ann is typing at the end of a line. Bob presses Enter at the start of the next, before her last keys have reached him.
// Those keys, and all that she types after them, land in his new blank line. With --control they reach him first.
import { withPage } from "./browser.mjs";
import { control, plain, run, show, until } from "./rig.mjs";

await run(async (federation) => {
  const ann = await federation.account("ann", "alpha.test");
  const bob = await federation.account("bob", "alpha.test");
  const id = await ann.create("Pay 15\nNext", [bob]);
  const conversation = ann.client().open(id);
  await until("the conversation", () => conversation.canEdit);
  const [message] = conversation.document.messages;
  return withPage(bob.urls[0], bob, async (page) => {
    let held;
    await page.routeWebSocket(/./, (socket) => {
      const server = socket.connectToServer();
      server.onMessage((frame) => (held ? held.push(() => socket.send(frame)) : socket.send(frame)));
    });
    await page.goto(`/#/${id}`);
    await page.reload();
    await page.locator("article .line", { hasText: "Next" }).click();
    await page.waitForTimeout(300);
    await page.keyboard.press("Home", { delay: 100 });
    if (!control) held = [];
    conversation.edit((edits) => edits.insert(message, message.items.before(6), plain("00")));
    await until("Ann's keys to be saved", () => conversation.saveState === "saved");
    if (control) await page.locator("article .line", { hasText: "1500" }).waitFor();
    await page.keyboard.press("Enter");
    for (const send of held?.splice(0) ?? []) send();
    held = undefined;
    await until("Bob's new line", () => message.text.split("\n").length === 3);
    const [saved] = await ann.texts(id);
    if (saved !== "Pay 1500\n\nNext") return `the host saved ${show(saved)}`;
  });
}, 1);
