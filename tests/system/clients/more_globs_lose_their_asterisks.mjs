// Typed in the app or posted by a hook, globs whose ending is no letter lose their asterisks. With --control they are code.
import { chromium, using } from "../harness/pages.mjs";
import { control, run, show } from "../harness/rig.mjs";

const TEXTS = ["rm *2024*.*", "ls *2024*.{log,gz}", "rm -r *tmp*/", "ls *v1*/2024", "ls *src*/*.c"];

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  return using(chromium(alice), async (page) => {
    const wrong = [];
    for (const text of TEXTS) {
      const id = await alice.create("Run:");
      const given = control ? `\`${text}\`` : text;
      await page.enter(id);
      await page.type(` ${given}`);
      await page.saved();
      const { hook } = await alice.api("POST", "tokens", { label: "alerts", access: "hook", conversation: id });
      await fetch(alice.urls[0] + hook, { method: "POST", body: show({ text: given }) });
      const [typed, posted] = await alice.texts(id);
      if (typed !== `Run: ${text}`) wrong.push(`typed ${show(text)} is ${show(typed.slice(5))}`);
      if (posted !== text) wrong.push(`posted ${show(text)} is ${show(posted)}`);
    }
    return wrong.join("; ");
  });
}, 1);
