// Offline, Bob adds " days" to "Due in 5" while Ann types "7" over "5". She sees "Due in  days7", goes offline and deletes " days".
// His page moves those words meanwhile, and when she is back they are still there. With --control she deletes them after the move.
import { withPage } from "../harness/browser.mjs";
import { control, run, show, until, within } from "../harness/rig.mjs";

/** Opens the conversation over sockets that hold their messages unless `link.up` is true, or names their direction. */
async function open(page, id) {
  const link = { up: true, held: [] };
  await page.routeWebSocket(/./, (socket) => {
    const server = socket.connectToServer();
    const pass = (direction, send) => (link.up === true || link.up === direction ? send() : link.held.push(send));
    socket.onMessage((message) => pass("out", () => server.send(message)));
    server.onMessage((message) => pass("in", () => socket.send(message)));
  });
  link.mend = () => ((link.up = true), link.held.splice(0).forEach((send) => send()));
  await page.goto(`/#/${id}`);
  await page.reload();
  const line = page.locator("article .line", { hasText: "Due" });
  await line.click();
  await page.waitForTimeout(300);
  const press = async (...keys) => {
    for (const key of keys) await page.keyboard.press(key, { delay: 30 });
  };
  return { link, press, text: () => line.textContent() };
}

await run(async (federation) => {
  const annsAccount = await federation.account("ann", "alpha.test");
  const bobsAccount = await federation.account("bob", "alpha.test");
  const id = await annsAccount.create("Due in 5", [bobsAccount]);
  const saved = async () => (await annsAccount.texts(id))[0];
  return withPage(annsAccount.urls[0], annsAccount, (annsPage) =>
    withPage(bobsAccount.urls[0], bobsAccount, async (bobsPage) => {
      const [ann, bob] = [await open(annsPage, id), await open(bobsPage, id)];
      bob.link.up = "out";
      await ann.press("End", "Shift+ArrowLeft", "7");
      await until("Ann's digit", async () => (await saved()) === "Due in 7");
      await bob.press("End", "Space", ..."days");
      await until("Bob's word", async () => (await ann.text()) === "Due in  days7");
      if (!control) ann.link.up = false;
      bob.link.mend();
      await until("the move", async () => (await saved()) === "Due in 7 days");
      if (control) await until("Ann to see it", async () => (await ann.text()) === "Due in 7 days");
      await ann.press("End", ...(control ? [] : ["ArrowLeft"]), ...Array(5).fill("Backspace"));
      await until("her deletion", async () => (await ann.text()) === "Due in 7");
      ann.link.mend();
      if (!(await within(15_000, async () => (await saved()) === "Due in 7"))) return `the host saved ${show(await saved())}`;
    }),
  );
}, 1);
