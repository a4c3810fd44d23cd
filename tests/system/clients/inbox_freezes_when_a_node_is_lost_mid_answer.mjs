// Bob's node loses power half way through sending an entry of his inbox: a proxy passes on half of the answer and then nothing, and the node is killed.
// His page moves to another node, but its inbox never changes again, and says nothing of it. With --control none of the answer gets through.
import net from "node:net";
import { withPage } from "../harness/browser.mjs";
import { control, run, show, sleep, until, within } from "../harness/rig.mjs";

const PORT = Number(process.env.BASE_PORT ?? 24100) + 20;

await run(async (federation) => {
  const [ann, bob] = [await federation.account("ann", "alpha.test"), await federation.account("bob", "alpha.test")];
  const invite = async (title) => {
    const made = await ann.api("POST", "conversations", { title, text: "Hello", participants: [{ address: bob.address, role: "editor" }] });
    if (made.status !== 201) throw new Error(show(made));
    return made.conversation;
  };
  const first = await invite("Conversation 0");
  for (let i = 1; i < 30; i++) await invite(`Conversation ${i}`);
  let [armed, dark] = [false, false];
  const proxy = net.createServer((near) => {
    const far = net.connect(Number(new URL(bob.urls[0]).port), "127.0.0.1");
    let cuts = false;
    near.on("data", (data) => {
      cuts ||= armed && data.includes("/entry HTTP/");
      if (!dark) far.write(data);
    });
    far.on("data", (data) => {
      if (dark) return;
      near.write(cuts ? data.subarray(0, control ? 0 : -100) : data);
      dark = cuts;
    });
    for (const [one, other] of [[near, far], [far, near]]) one.on("error", () => {}).on("close", () => dark || other.destroy());
  });
  await new Promise((resolve) => proxy.listen(PORT, "127.0.0.1", resolve));

  return withPage(`http://127.0.0.1:${PORT}`, bob, async (page) => {
    const inbox = () => page.getByRole("navigation", { name: "Inbox" }).innerText();
    await page.goto(`/#/${first}`);
    await until("the inbox", async () => (await inbox()).includes("Conversation 29"));
    await sleep(3000);
    armed = true;
    await invite("Lunch");
    await until("the cut", () => dark);
    await federation.kill("alpha.test", [0]);
    await until("the other nodes", async () => (await ann.api("POST", `conversations/${first}/messages`, { text: "Still here" })).status === 201);
    await until("the page to move", async () => (await page.locator("main").innerText()).includes("Still here"));
    await invite("Checkout is down");
    const listed = await within(60_000, async () => (await inbox()).includes("Checkout is down"), 500);
    console.log(`the open conversation is live again; the inbox starts ${show((await inbox()).slice(0, 60))}; warning: ${(await inbox()).includes("out of date")}`);
    if (!listed) return "a minute after the page moved to another node, its inbox lacks a new invitation and gives no warning";
  });
}, 1);
