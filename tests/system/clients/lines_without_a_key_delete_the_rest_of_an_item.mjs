// In Chromium, Alice's caret is in a list item, and two lines of text come without a key, as from dictation or a text expander.
// The second line is dropped, and the saved words after the caret are deleted. With --control one line comes.
// With LINE=plain the line is a paragraph, where the caret ends inside the second line. With LINE=code the lines are joined.
import { withPage } from "../harness/browser.mjs";
import { control, run, show, sleep, until } from "../harness/rig.mjs";

const line = process.env.LINE ?? "bullet";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const spans = [{ text: "\n", attributes: line === "plain" ? {} : { line } }, { text: "Restart  after the backup" }];
  const { conversation } = await alice.api("POST", "conversations", { spans });
  return withPage(alice.urls[0], alice, async (page) => {
    await page.locator("a.entry").click();
    await page.locator("article .line", { hasText: "Restart" }).click();
    await sleep(300);
    for (const key of ["Control+Home", ...Array(8).fill("ArrowRight")]) await page.keyboard.press(key, { delay: 30 });
    const spoken = control ? "db1 then db2" : "db1\nthen db2";
    await page.keyboard.insertText(spoken);
    await sleep(500);
    await page.keyboard.type("!");
    const text = await until("the text", async () => (await alice.texts(conversation)).find((it) => it.includes("!")));
    if (text !== `\nRestart ${spoken}! after the backup`) return `the host has ${show(text)}`;
  });
}, 1);
