// In Firefox, with real dead keys. After Ctrl+A on two lines, an accent and "e" are saved as two characters. Before a picture, they and
// all that follows land after it. With --control the keys are plain. It needs Xvfb, xdotool and setxkbmap.
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { fileSpan, firefox, using } from "../harness/pages.mjs";
import { control, run, show } from "../harness/rig.mjs";

/** The message, with # for a picture, the keys that place the caret, and where the word belongs. */
const PLACES = [
  ["one\ntwo", "ctrl+a", "_"],
  ["one\ntwo", "ctrl+Home Right shift+Down", "o_wo"],
  ["#", "ctrl+Home", "_#"],
  ["##", "ctrl+Home Right", "#_#"],
  ["a#", "ctrl+Home shift+Right", "_#"],
];

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const screen = spawn("Xvfb", "-displayfd 1 -noreset -nolisten tcp -screen 0 1500x1000x24".split(" "));
  process.on("exit", () => screen.kill());
  const env = { ...process.env, DISPLAY: `:${`${await once(screen.stdout, "data")}`.trim()}`, LC_ALL: "C.UTF-8", GTK_IM_MODULE: "gtk-im-context-simple" };
  const xdotool = (words) => execFileSync("xdotool", words.split(" "), { env });
  execFileSync("setxkbmap", ["us", "-variant", "intl"], { env });
  return using(firefox(alice, env), async (page) => {
    xdotool("mousemove 900 500 search --onlyvisible --class firefox windowfocus");
    const typed = control ? "ecran" : "écran";
    const wrong = [];
    for (const [before, key, after] of PLACES) {
      const id = await alice.create();
      const picture = await fileSpan(alice, id, "a.png");
      await alice.api("POST", `conversations/${id}/messages`, { spans: [...before].map((text) => (text === "#" ? picture : { text })) });
      await page.enter(id);
      xdotool(`key --delay 200 ${key} ${control ? "" : "dead_acute "}e c r a n`);
      await page.saved();
      const [text] = await alice.texts(id);
      if (text.replaceAll("\ufffc", "#") !== after.replace("_", typed)) wrong.push(`after ${key} the host has ${show(text.replace("\ufffc", "[picture]"))}`);
    }
    return wrong.join("; ");
  });
}, 1);
