// Bob has a small conversation on his screen, and a program of his follows large ones, up to his share of each node's memory.
// His page reconnects, and is told TOO_MANY. It shows the old text with no notice, and misses Ann's post.
// With --control his program follows nothing. The heap is 512 MiB, so that the share is 64 MiB.
/* global window */
import { withPage } from "./browser.mjs";
import { control, run, show, sleep, until, within } from "./rig.mjs";

async function test(federation) {
  const [ann, bob] = [await federation.account("ann", "alpha.test"), await federation.account("bob", "alpha.test")];
  const id = await ann.create("Notes:", [bob]);
  const post = async (to, text) => (await ann.api("POST", `conversations/${to}/messages`, { text })).status === 201;
  const large = [];
  for (let i = 0; i < 3; i++) {
    large.push(await ann.create("Log", [bob]));
    for (let n = 0; n < (i < 2 ? 40 : 0); n++) await until("a post", () => post(large[i], "x".repeat(240_000)));
  }
  return withPage(bob.urls[0], bob, async (page) => {
    await page.addInitScript(() => {
      window.sockets = [];
      window.WebSocket = new Proxy(WebSocket, { construct: (Real, words) => window.sockets[window.sockets.push(new Real(...words)) - 1] });
    });
    await page.goto(`/#/${id}`);
    await page.reload();
    const screen = () => page.locator("main").innerText();
    await until("the conversation", async () => (await screen()).includes("Notes:"));

    const streams = [];
    const follow = async (url, it) => {
      const stream = await fetch(`${url}/v1/conversations/${it}/events`, { headers: { Authorization: `Bearer ${bob.token}` } });
      streams.push(stream);
      return stream.status;
    };
    for (const url of control ? [] : bob.urls) for (const it of large) await follow(url, it);
    for (let n = 0; n < 20; n++) await until("a post", () => post(large[2], "x".repeat(240_000)));
    console.log(`the streams got ${streams.map(({ status }) => status)}`);
    await page.evaluate(() => window.sockets.forEach((socket) => socket.close()));
    await sleep(3000);

    await until("Ann's post", () => post(id, "Checkout is down"));
    const shown = await within(15_000, async () => (await screen()).includes("Checkout is down"));
    const notices = await page.locator(".notices").innerText();
    console.log(`the page shows ${show(await screen())}, with the notices ${show(notices)}`);
    if (!shown && !notices.trim()) return "the page shows a conversation that its server has closed, and does not say so";
  });
}

await run(test, 1, "-Xms192m -Xmx512m");
