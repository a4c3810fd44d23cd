// The web app in Firefox, over WebDriver BiDi. `firefox-esr` or `firefox` must be on the PATH.
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import path from "node:path";
import { show, sleep, temp, until, WebSocket } from "./rig.mjs";

export const KEYS = { End: "\ue010", Home: "\ue011" };

/** Runs `test` with a page at `origin` that is signed in as the account. */
export async function withFirefox(origin, { address, token }, test) {
  const program = execFileSync("sh", ["-c", "command -v firefox-esr || command -v firefox"], { encoding: "utf8" }).trim();
  const profile = fs.mkdtempSync(path.join(temp, "firefox-"));
  const firefox = spawn(program, ["--headless", "--no-remote", "--profile", profile, "--remote-debugging-port", "0"]);
  const ended = once(firefox, "exit");
  let said = "";
  for (const out of [firefox.stdout, firefox.stderr]) out.on("data", (data) => (said += data));
  try {
    const socket = new WebSocket(`${await until("Firefox to start", () => said.match(/listening on (ws:\S+)\n/)?.[1])}/session`);
    await once(socket, "open");
    const calls = [];
    socket.on("message", (data) => {
      const { id, type, result, message } = JSON.parse(data);
      if (type === "error") calls[id].reject(new Error(message));
      else calls[id]?.resolve(result);
    });
    const call = (method, params) => new Promise((resolve, reject) => socket.send(show({ id: calls.push({ resolve, reject }) - 1, method, params })));
    await call("session.new", { capabilities: {} });
    const { context } = await call("browsingContext.create", { type: "tab" });
    const act = (source) => call("input.performActions", { context, actions: [source] });
    const page = {
      goto: (to) => call("browsingContext.navigate", { context, url: origin + to, wait: "complete" }),
      async evaluate(expression) {
        const answer = await call("script.evaluate", { expression, target: { context }, awaitPromise: true });
        if (answer.type !== "success") throw new Error(answer.exceptionDetails.text);
        return answer.result.value;
      },
      async click(x, y) {
        const actions = [{ type: "pointerMove", x, y }, { type: "pointerDown", button: 0 }, { type: "pointerUp", button: 0 }];
        await act({ type: "pointer", id: "mouse", actions });
        await sleep(600);
      },
      /** Takes characters, and those of KEYS. */
      async type(text) {
        for (const value of text) {
          await act({ type: "key", id: "keyboard", actions: [{ type: "keyDown", value }, { type: "keyUp", value }] });
          await sleep(120);
        }
      },
    };
    await page.goto("/favicon.svg");
    await page.evaluate(`localStorage.setItem("lattice.1.accounts", ${show(show([{ address, token }]))})`);
    return await test(page);
  } finally {
    firefox.kill();
    await ended;
  }
}
