// In Firefox on Linux, Alice selects a word with the keys, double-clicks another, and middle-clicks at the line's end. The paste must
// land there, and delete nothing. With --control she does not double-click. It needs Xvfb and xdotool.
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { firefox, using } from "../harness/pages.mjs";
import { control, run, show, sleep } from "../harness/rig.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const screen = spawn("Xvfb", "-displayfd 1 -noreset -nolisten tcp -screen 0 1500x1000x24".split(" "));
  process.on("exit", () => screen.kill());
  const env = { ...process.env, DISPLAY: `:${`${await once(screen.stdout, "data")}`.trim()}` };
  const xdotool = (words) => execFileSync("xdotool", words.split(" "), { env });
  return using(firefox(alice, env), async (page) => {
    xdotool("mousemove 900 500 search --onlyvisible --class firefox windowfocus");
    const id = await alice.create("alpha beta gamma");
    await page.enter(id);
    const { left, top, height } = await page.box("article .line");
    const [x, y] = [left + (await page.evaluate("mozInnerScreenX")), top + height / 2 + (await page.evaluate("mozInnerScreenY"))].map(Math.round);
    xdotool("key ctrl+shift+Left");
    await sleep(700);
    if (!control) xdotool(`mousemove ${x + 15} ${y} click --repeat 2 --delay 100 1`);
    await sleep(700);
    xdotool(`mousemove ${x + 200} ${y} click 2`);
    await sleep(500);
    await page.saved();
    const [text] = await alice.texts(id);
    if (!/^alpha beta gamma(alpha|gamma)$/.test(text)) return `the host has ${show(text)}`;
  });
}, 1);
