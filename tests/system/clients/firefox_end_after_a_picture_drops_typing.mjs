// In Firefox, the caret is after a picture that ends a line. Alice presses End and types a caption. The focus has gone to the
// picture's button, so her keys are dropped, under "Saved". With --control she does not press End.
import { fileSpan, firefox, using } from "../harness/pages.mjs";
import { control, run, show } from "../harness/rig.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const id = await alice.create();
  await alice.api("POST", `conversations/${id}/messages`, { spans: [{ text: "see " }, await fileSpan(alice, id, "graph.png")] });
  return using(firefox(alice), async (page) => {
    await page.enter(id);
    await page.keys("Control+End", ...(control ? [] : ["End"]));
    await page.type("errors since noon");
    await page.saved();
    const [text] = await alice.texts(id);
    if (text !== "see \ufffcerrors since noon") return `the page says "Saved", and the host has ${show(text)}`;
  });
}, 1);
