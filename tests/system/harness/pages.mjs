// One way to drive Chromium and Firefox. Neither browser calls outside hosts.
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import { createRequire } from "node:module";
import path from "node:path";
import { show, sleep, temp, until, WebSocket } from "./rig.mjs";

const BASE_PORT = Number(process.env.BASE_PORT ?? 24100);
const which = (name) => execFileSync("sh", ["-c", `command -v ${name}`], { encoding: "utf8" }).trim();
const KEYS = { Backspace: "\ue003", Tab: "\ue004", Enter: "\ue006", Shift: "\ue008", Control: "\ue009", Alt: "\ue00a", Escape: "\ue00c", End: "\ue010", Home: "\ue011", ArrowLeft: "\ue012", ArrowUp: "\ue013", ArrowRight: "\ue014", ArrowDown: "\ue015", Delete: "\ue017" };
export const FLAGS = "--disable-gpu --disable-quic --no-first-run --disable-background-networking --disable-component-update --disable-sync".split(" ");
const PREFS = { "network.dns.disabled": true, "network.captive-portal-service.enabled": false, "network.connectivity-service.enabled": false, "network.trr.mode": 5, "dom.push.connection.enabled": false };

async function signIn(page, { address, token }) {
  await page.goto("/favicon.svg");
  await page.evaluate(`localStorage.setItem("lattice.1.accounts", ${show(show([{ address, token }]))})`);
  page.status = () => page.evaluate('document.querySelector(".save-status").textContent.trim()');
  page.saved = async () => (await sleep(150), until("Saved", async () => (await page.status()) === "Saved"));
  page.keys = async (...keys) => {
    for (const key of keys) await page.press(key), await sleep(page.pauseMs ?? 80);
  };
  page.type = (text) => page.keys(...text);
  page.box = async (selector) => JSON.parse(await until(selector, () => page.evaluate(`JSON.stringify(document.querySelector(${show(selector)}).getBoundingClientRect())`), 20_000));
  /** Opens a conversation, and clicks at the end of its first line. */
  page.enter = async (id) => {
    await page.evaluate('document.querySelectorAll("article").forEach((it) => (it.dataset.old = ""))');
    await page.goto(`/#/${id}`);
    await page.box("article:not([data-old]) .line");
    await sleep(250);
    await page.evaluate(`document.querySelector("article:not([data-old]) .line").scrollIntoView({ block: "center" })`);
    const box = await page.box("article:not([data-old]) .line");
    await page.click(box.right - 150, box.bottom - 8);
    await sleep(250);
  };
  return page;
}

export async function chromium(account) {
  const browser = await createRequire(path.resolve("web/package.json"))("playwright-core").chromium.launch({ executablePath: which("chromium"), args: FLAGS });
  const raw = await (await browser.newContext({ baseURL: account.urls[0] })).newPage();
  const press = (key) => ([...key].length === 1 ? raw.keyboard.type(key) : raw.keyboard.press(key));
  const click = (x, y, clickCount = 1) => raw.mouse.click(x, y, { clickCount });
  return signIn({ raw, press, click, goto: (to) => raw.goto(to), evaluate: (it) => raw.evaluate(it), close: () => browser.close() }, account);
}

/** With `desktop`, an environment that names an X display, it has a real window and GTK's own input method. */
export async function firefox(account, desktop) {
  const profile = fs.mkdtempSync(path.join(temp, "firefox-"));
  fs.writeFileSync(path.join(profile, "user.js"), Object.entries({ ...PREFS, "focusmanager.testmode": !desktop }).map(([key, value]) => `user_pref("${key}", ${value});\n`).join(""));
  const child = spawn(which("firefox-esr"), [...(desktop ? [] : ["--headless"]), "--no-remote", "--profile", profile, "--remote-debugging-port", `${BASE_PORT + 98}`], { env: desktop });
  const ended = once(child, "exit");
  process.on("exit", () => child.kill());
  let said = "";
  for (const out of [child.stdout, child.stderr]) out.on("data", (data) => (said += data));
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
    call, context, act,
    goto: (to) => call("browsingContext.navigate", { context, url: new URL(to, account.urls[0]).href, wait: "complete" }),
    async evaluate(expression) {
      const answer = await call("script.evaluate", { expression, target: { context }, awaitPromise: true });
      if (answer.type !== "success") throw new Error(answer.exceptionDetails.text);
      return answer.result.value;
    },
    click(x, y, count = 1) {
      const clicks = Array(count).fill([{ type: "pointerDown", button: 0 }, { type: "pointerUp", button: 0 }]).flat();
      return act({ type: "pointer", id: "mouse", actions: [{ type: "pointerMove", x: Math.round(x), y: Math.round(y) }, ...clicks] });
    },
    press(key) {
      const values = (key === "+" ? [key] : key.split("+")).map((it) => KEYS[it] ?? it);
      return act({ type: "key", id: "keyboard", actions: [...values.map((value) => ({ type: "keyDown", value })), ...values.toReversed().map((value) => ({ type: "keyUp", value }))] });
    },
    close: () => (child.kill(), ended),
  };
  return signIn(page, account);
}

/** Uploads a picture of 80 by 40 pixels, or another file, and returns its span. */
export async function fileSpan(account, id, name) {
  const png = Buffer.from("iVBORw0KGgoAAAANSUhEUgAAAAEAAAABCAYAAAAfFcSJAAAADUlEQVR42mP8z8BQDwAEhQGAhKmMIQAAAABJRU5ErkJggg==", "base64");
  const request = { method: "POST", headers: { Authorization: `Bearer ${account.token}` }, body: Buffer.concat([png, Buffer.from(name)]) };
  const { span } = await (await fetch(`${account.urls[0]}/v1/conversations/${id}/files?name=${name}`, request)).json();
  if (name.endsWith(".png")) Object.assign(span.attributes, { "file-type": "image/png", "file-width": "80", "file-height": "40" });
  return span;
}

export async function using(opening, test) {
  const page = await opening;
  try {
    return await test(page);
  } finally {
    await page.close();
  }
}
