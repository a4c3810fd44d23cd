// Bob is offline, with three tabs. He types " one" in the first and closes it. The browser's database stalls for a few
// seconds, here behind a long transaction, and he types " two" in the third tab meanwhile. Then he types " three" in the
// second. Both say "On this device". He closes them, and opens a new tab online. With --control nothing stalls.
// It needs tabs that show each other's unsaved typing, which they do not, so it cannot be set up. A change that lets them must pass it.
// Tags: by name
import { withPage } from "../harness/browser.mjs";
import { control, run, show, sleep, until, within } from "../harness/rig.mjs";

async function stall() {
  const { name } = (await globalThis.indexedDB.databases()).find((it) => it.name.includes("bob"));
  const request = globalThis.indexedDB.open(name);
  await new Promise((resolve) => (request.onsuccess = resolve));
  const store = request.result.transaction("unsaved", "readwrite").objectStore("unsaved");
  const spin = () => globalThis.mended || (store.count().onsuccess = spin);
  spin();
}

await run(async (federation) => {
  const bob = await federation.account("bob", "alpha.test");
  const id = await bob.create("Start.");
  const text = (tab) => tab.locator("article:not(.draft) .text").first();
  const shows = async (tab, words) => (await text(tab).textContent()) === words;
  const says = (tab, label) => until(label, async () => (await tab.locator(".save-status").first().innerText()).startsWith(label));
  const append = async (tab, words) => {
    await text(tab).click();
    await sleep(300);
    await tab.keyboard.press("Control+End");
    await sleep(300);
    await tab.keyboard.type(words);
  };
  return withPage(bob.urls[0], bob, async (disk) => {
    await disk.goto("/favicon.svg");
    let linked = true;
    await disk.context().routeWebSocket(/./, (socket) => {
      const server = socket.connectToServer();
      socket.onMessage((frame) => (linked ? server.send(frame) : socket.close()));
    });
    const open = async () => {
      const tab = await disk.context().newPage();
      await tab.goto(`/#/${id}`);
      await text(tab).waitFor();
      return tab;
    };
    const tabs = [await open(), await open(), await open()];
    linked = false;
    await append(tabs[0], " one");
    for (const tab of tabs) await until("the shared typing", () => shows(tab, "Start. one"));
    if (!control) await disk.evaluate(stall);
    await tabs[0].close();
    // The adopter is whichever tab is first to ask for the closed tab's lock, so the third is kept busy.
    await tabs[2].evaluate(() => {
      for (const end = Date.now() + 3500; Date.now() < end; );
    });
    await append(tabs[2], " two");
    await disk.evaluate(() => (globalThis.mended = true));
    await within(6000, () => shows(tabs[1], "Start. one two"));
    console.log(`the second tab shows ${show(await text(tabs[1]).textContent())}`);
    await append(tabs[1], " three");
    await sleep(2000);
    for (const tab of tabs.slice(1)) await says(tab, "On this device");
    await Promise.all(tabs.slice(1).map((tab) => tab.close()));
    linked = true;
    const last = await open();
    await within(15_000, async () => (await bob.texts(id))[0] === "Start. one two three");
    const [saved] = await bob.texts(id);
    const status = await last.locator(".save-status").first().innerText();
    if (saved !== "Start. one two three") return `the host saved ${show(saved)}, and the page says ${show(status)}`;
  });
}, 1);
