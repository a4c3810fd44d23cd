// A bot has given a conversation a title of two lines, and posts while Alice's caret is in that title.
// Her caret moves to the right, so her word is saved inside another. With --control the title has a space instead.
import { withPage } from "./browser.mjs";
import { control, run, show, sleep, until } from "./rig.mjs";

await run(async (federation) => {
  const [alice, bot] = [await federation.account("alice", "alpha.test"), await federation.account("bot", "alpha.test")];
  const path = `conversations/${await bot.create("Open", [alice])}`;
  await bot.api("PATCH", path, { title: `Disk is full${control ? " " : "\n"}on database7` });
  return withPage(alice.urls[0], alice, async (page) => {
    await page.locator("a.entry").click();
    await page.getByLabel("Title", { exact: true }).click();
    for (const key of ["End", ...Array(9).fill("ArrowLeft")]) await page.keyboard.press(key, { delay: 30 });
    await bot.api("POST", `${path}/messages`, { text: "Now at 98%" });
    await page.locator("article", { hasText: "98%" }).waitFor();
    await page.keyboard.type("old ", { delay: 80 });
    await sleep(1000);
    await until("the edits to be saved", () => page.getByText("Saved", { exact: true }).first().isVisible());
    const { title } = (await alice.api("GET", path)).attributes;
    if (title.replace("\n", " ") !== "Disk is full on old database7") return `the host has ${show(title)}`;
  });
}, 1);
