// Alice deletes a word beside a file with Ctrl+Backspace or Ctrl+Delete, and the file goes with it. With --control she deletes
// its characters one by one.
import { chromium, fileSpan, firefox, using } from "../harness/pages.mjs";
import { control, run, show } from "../harness/rig.mjs";

/** The message, with # for a file, where the caret goes, the key, and what must be left. */
const DELETIONS = [
  ["one#two", "End", "Backspace", "one#"],
  ["one #two", "End", "Backspace", "one #"],
  ["one # ", "End", "Backspace", "one #"],
  ["one # two", "End", "Backspace", "one # "],
  ["one#two", "Home", "Delete", "#two"],
  [" # two", "Home", "Delete", "# two"],
];

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const wrong = [];
  for (const browser of [chromium, firefox])
    await using(browser(alice), async (page) => {
      for (const name of ["a.png", "a.pdf"])
        for (const [before, end, key, after] of DELETIONS) {
          const id = await alice.create();
          const file = await fileSpan(alice, id, name);
          await alice.api("POST", `conversations/${id}/messages`, { spans: [...before].map((text) => (text === "#" ? file : { text })) });
          await page.enter(id);
          await page.keys(`Control+${end}`, ...(control ? Array(before.length - after.length).fill(key) : [`Control+${key}`]));
          await page.saved();
          const text = (await alice.texts(id))[0]?.replace("\ufffc", "#");
          if (text !== after) wrong.push(`in ${browser.name}, ${key} leaves ${show(text)} of ${show(before)}`);
        }
    });
  return wrong.join("; ");
}, 1);
