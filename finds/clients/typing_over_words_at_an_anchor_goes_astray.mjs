// In Chromium, Alice selects words beside the mark of Bob's inline reply, and writes a Japanese word over them. CASE says what she selects:
//   line    (default) a whole line that ends in the mark. The word's first key is saved on the line above, and the word is lost.
//   link    a link that starts the message and has the mark after it. The tab crashes.
//   keys    a link that starts a later line and has the mark after it. She types plain keys, and they are saved on the line above.
//   double  a link in the middle of a line, with no mark. The word's first syllable is saved twice.
// With --control there is no mark, or for `double` no link.
import { withPage } from "./browser.mjs";
import { control, run, show, sleep, until } from "./rig.mjs";

const CASE = process.env.CASE ?? "line";
const link = { text: "menu", attributes: CASE === "double" && control ? {} : { link: "https://example.org/menu" } };
const { spans, anchorAt, keys } = {
  line: { spans: [{ text: "Plan\nRestart db1" }], anchorAt: 16, keys: ["Control+End", "Shift+Home"] },
  link: { spans: [link, { text: " today" }], anchorAt: 4, keys: ["Control+Home", ...Array(4).fill("Shift+ArrowRight")] },
  double: { spans: [{ text: "A " }, link, { text: " today" }], keys: ["Control+Home", "ArrowRight", "ArrowRight", ...Array(4).fill("Shift+ArrowRight")] },
  keys: { spans: [{ text: "Plan\n" }, link, { text: " today" }], anchorAt: 9, keys: ["Control+End", "Home", ...Array(4).fill("Shift+ArrowRight")] },
}[CASE];
const word = CASE === "keys" ? "Lunch" : "漢字";
const expected = { line: `Plan\n${word}`, keys: `Plan\n${word} today`, double: `A ${word} today` }[CASE] ?? `${word} today`;

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const bob = await federation.account("bob", "alpha.test");
  const id = await bob.create(undefined, [alice]);
  const path = `conversations/${id}/messages`;
  const { message, version } = await bob.api("POST", path, { spans });
  const reply = await bob.api("POST", path, { parent: message, text: "Not this one!" });
  if (anchorAt && !control)
    await bob.api("PATCH", `${path}/${message}`, { version, edits: [{ position: anchorAt, insert: "\ufffc", attributes: { reply: `${reply.message}` } }] });
  return withPage(alice.urls[0], alice, async (page) => {
    const input = await page.context().newCDPSession(page);
    await page.locator("a.entry").click();
    await page.locator("article .line", { hasText: "Not this one" }).waitFor();
    await page.locator("article .line", { hasText: /Plan|today/ }).first().click();
    await sleep(300);
    for (const key of keys) await page.keyboard.press(key, { delay: 40 });
    const crash = new Promise((resolve) => page.once("crash", () => resolve("the tab crashed")));
    const write = async () => {
      for (const text of CASE === "keys" ? [] : ["k", "か", "かn", "かんj", "かんじ"]) {
        await input.send("Input.imeSetComposition", { text, selectionStart: text.length, selectionEnd: text.length });
        await sleep(150);
      }
      await (CASE === "keys" ? page.keyboard.type(word, { delay: 150 }) : input.send("Input.insertText", { text: word }));
      await sleep(1000);
      await until("Saved", async () => (await page.locator(".save-status").innerText()).trim() === "Saved");
      const [text] = await bob.texts(id);
      if (text.replace("\ufffc", "") !== expected) return `the host has ${show(text)}, not ${show(expected)}`;
    };
    return Promise.race([crash, write()]);
  });
}, 1);
