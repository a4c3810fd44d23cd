// In Chromium, Bob composes とうきょうへいく in the title while Alice puts "Our " before it. He converts it to 東京へ行く,
// with the first clause selected, and commits. The host saves 東京へいく. With --control Alice does nothing.
import { withPage } from "../harness/browser.mjs";
import { control, run, show, sleep, until } from "../harness/rig.mjs";

const [KANA, WORDS] = ["とうきょうへいく", "東京へ行く"];

await run(async (federation) => {
  const [alice, bob] = await Promise.all(["alice", "bob"].map((name) => federation.account(name, "alpha.test")));
  const id = await alice.create("Start", [bob]);
  const title = async () => (await alice.api("GET", `conversations/${id}`)).attributes.title;
  const inTitle = (account, act) =>
    withPage(account.urls[0], account, async (page) => {
      await page.goto(`/#/${id}`);
      const field = page.getByLabel("Title", { exact: true });
      await field.click();
      return act(field);
    });
  return inTitle(alice, (hers) =>
    inTitle(bob, async (his) => {
      const devtools = await his.page().context().newCDPSession(his.page());
      const compose = (text, selectionStart, selectionEnd) => devtools.send("Input.imeSetComposition", { text, selectionStart, selectionEnd });
      await his.pressSequentially("Trip:");
      await compose(KANA, KANA.length, KANA.length);
      await until("the composition", async () => (await hers.inputValue()).endsWith(KANA));
      if (!control) {
        await hers.press("Home");
        await hers.pressSequentially("Our ", { delay: 100 });
        await until("her word", async () => (await title()).startsWith("Our "));
      }
      await sleep(800);
      await compose(WORDS, 0, 3);
      await sleep(300);
      await devtools.send("Input.insertText", { text: WORDS });
      await sleep(4500);
      if (!(await title()).endsWith(`Trip:${WORDS}`)) return `he committed ${WORDS}, and the title is ${show(await title())}`;
    }),
  );
}, 1);
