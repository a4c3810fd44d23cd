// The relay is paused. Alice, at the host, deletes a word. Bob deletes it too, undoes that and redoes it. Once all is saved, both undo.
// Only the first deleter's undo should restore the word, but it stands twice. With --control Bob only deletes.
import { withPage } from "../harness/browser.mjs";
import { control, run, show, sleep } from "../harness/rig.mjs";
import { says, type } from "../harness/tabs.mjs";

const TEXT = "Pay 100";
const DELETE = ["Shift+ArrowLeft", "Shift+ArrowLeft", "Shift+ArrowLeft", "Backspace"];

await run(async (federation) => {
  const [alice, bob] = [await federation.account("alice", "alpha.test"), await federation.account("bob", "beta.test")];
  const id = await alice.create(TEXT, [bob]);
  const press = async (page, keys, label) => {
    for (const key of keys) await page.keyboard.press(key, { delay: 60 });
    await sleep(1000);
    await says(page, label);
  };
  return withPage(alice.urls[0], alice, (hers) =>
    withPage(bob.urls[0], bob, async (his) => {
      for (const page of [hers, his]) {
        await page.locator("a.entry").click();
        await type(page, "");
      }
      federation.relay("SIGSTOP");
      await press(hers, DELETE, "Saved");
      await press(his, control ? DELETE : [...DELETE, "Control+z", "Control+y"], "Held by your server");
      federation.relay("SIGCONT");
      await press(his, [], "Saved");
      for (const page of [hers, his]) await press(page, ["Control+z"], "Saved");
      const [text] = await alice.texts(id);
      if (text !== TEXT) return `the host has ${show(text)}`;
    }),
  );
});
