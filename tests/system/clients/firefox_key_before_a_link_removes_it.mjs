// In Firefox, Alice presses Home in a list item that starts with Bob's link, and types "See ". The link's address is gone for
// everyone, under "Saved". With --control the item starts with a plain word.
import { KEYS, withFirefox } from "../harness/firefox.mjs";
import { control, run, show, sleep, until } from "../harness/rig.mjs";

const LINK = "https://example.org/runbook-7";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const bob = await federation.account("bob", "alpha.test");
  const id = await bob.create(undefined, [alice]);
  const spans = [{ text: "Read first:" }, { text: "\n", attributes: { line: "bullet" } }, { text: control ? "the " : "" }, { text: "runbook", attributes: { link: LINK } }, { text: " for db1" }];
  await bob.api("POST", `conversations/${id}/messages`, { spans });
  return withFirefox(alice.urls[0], alice, async (page) => {
    await page.goto(`/#/${id}`);
    const box = JSON.parse(await until("the message", () => page.evaluate('JSON.stringify(document.querySelector("article li").getBoundingClientRect())')));
    await page.click(Math.round(box.right - 60), Math.round(box.top + box.height / 2));
    await page.type(`${KEYS.Home}See `);
    await sleep(1000);
    await until("Saved", () => page.evaluate('document.querySelector(".save-status").textContent.trim() === "Saved"'));
    const [message] = (await bob.api("GET", `conversations/${id}`)).messages;
    if (!message.text.includes("\nSee ")) throw new Error(`the keys went elsewhere: ${show(message.text)}`);
    if (!message.spans.some(({ text, attributes }) => text.includes("runbook") && attributes?.link === LINK)) return `the host has ${show(message.spans)}`;
  });
}, 1);
