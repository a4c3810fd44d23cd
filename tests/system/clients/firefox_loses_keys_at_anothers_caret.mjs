// In Firefox, keys that Alice types where Bob's caret rests show on her screen under "Saved", and are never sent.
// She gets there with End or Home. With --control Bob's caret is in the middle of a line.
import { KEYS, withFirefox } from "../harness/firefox.mjs";
import { control, run, show, sleep, until } from "../harness/rig.mjs";

const TEXT = "Amount:\n\nis due";
const CASES = [
  { how: "End", caret: 7, line: 0, keys: `${KEYS.End}150`, expected: "Amount:150\n\nis due" },
  { how: "Home", caret: 9, line: 2, keys: `${KEYS.Home}Nothing`, expected: "Amount:\n\nNothingis due" },
];

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const bob = await federation.account("bob", "alpha.test");
  const client = bob.client();
  return withFirefox(alice.urls[0], alice, async (page) => {
    const lines = '[...document.querySelector("article:not(.draft) .text").children]';
    const wrong = [];
    for (const { how, caret, line, keys, expected } of CASES) {
      const id = await alice.create(TEXT, [bob]);
      const bobs = client.open(id);
      const [message] = (await until("Bob's document", () => bobs.document)).messages;
      const item = message.items.before(control ? 5 : caret);
      bobs.moveCursor({ message, anchor: item, head: item });
      await page.goto("/favicon.svg");
      await page.goto(`/#/${id}`);
      await until("Bob's caret", () => page.evaluate('!!document.querySelector(".remote-caret")'));
      const box = JSON.parse(await page.evaluate(`JSON.stringify(${lines}[${line}].getBoundingClientRect())`));
      await page.click(Math.round(box.left + 20), Math.round(box.top + box.height / 2));
      await page.type(keys);
      await sleep(2000);
      await until("Saved", () => page.evaluate('document.querySelector(".save-status").textContent.trim() === "Saved"'));
      const screen = await page.evaluate(`${lines}.map((it) => it.textContent).join("\\n")`);
      const [host] = await alice.texts(id);
      if (host !== expected) wrong.push(`after ${how} the page shows ${show(screen)} as Saved, and the host has ${show(host)}`);
    }
    return wrong.join("; ");
  });
}, 1);
