// Alice moves a line that holds only an address, by cut and paste, and then a ticked item that does. The line's end is dropped, so
// the address runs into the next line, and the tick is lost. With --control the lines hold a word.
import { chromium, using } from "../harness/pages.mjs";
import { control, run, show } from "../harness/rig.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const text = control ? "graph" : `${alice.urls[0]}/graph`;
  const moved = { text, attributes: { link: `${alice.urls[0]}/graph` } };
  return using(chromium(alice), async (page) => {
    const after = async (spans, ...keys) => {
      const id = await alice.create();
      await alice.api("POST", `conversations/${id}/messages`, { spans });
      await page.enter(id);
      await page.keys("Control+Home", "ArrowDown", ...keys);
      await page.saved();
      return (await alice.api("GET", `conversations/${id}`)).messages[0];
    };
    const line = await after([{ text: "Links\n" }, moved, { text: "\nfirst\n500 errors" }], "Shift+ArrowDown", "Control+x", "ArrowDown", "Control+v");
    const item = await after([{ text: "Read" }, { text: "\n", attributes: { line: "check", checked: "1" } }, moved, { text: "\n" }], "Shift+End", "Control+x", "Control+End", "Control+v");
    const wrong = [];
    if (line.text !== `Links\nfirst\n${text}\n500 errors`) wrong.push(`the host has ${show(line.text)}`);
    if (item.spans.at(-2).attributes?.checked !== "1") wrong.push("the moved item has no tick");
    return wrong.join("; ");
  });
}, 1);
