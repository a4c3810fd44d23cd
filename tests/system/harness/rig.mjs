// Runs `lattice up`, and gives the cases accounts, the TypeScript client and faults.
import { execFile, spawn } from "node:child_process";
import fs from "node:fs";
import { createRequire } from "node:module";
import os from "node:os";
import path from "node:path";
import { pathToFileURL } from "node:url";
import { promisify } from "node:util";

export const LATTICE = path.resolve(process.env.LATTICE ?? "target/current/bin/lattice");
const BASE_PORT = Number(process.env.BASE_PORT ?? 24100);
const env = { LATTICE_JAVA_OPTS: "-Xms192m -Xmx1536m", ...process.env };
export const control = process.argv.includes("--control");
export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
export const show = (value) => JSON.stringify(value);
export const temp = fs.mkdtempSync(path.join(os.tmpdir(), "lattice-"));

/** Returns the test's value once it is true, or undefined after `ms`. */
export async function within(ms, test, pauseMs = 50) {
  for (const end = Date.now() + ms; Date.now() < end; await sleep(pauseMs)) {
    const value = await Promise.resolve().then(test).catch(() => false);
    if (value) return value;
  }
}

export async function until(what, test, ms = 60_000) {
  const value = await within(ms, test);
  if (!value) throw new Error(`gave up waiting for ${what}`);
  return value;
}

/** The main thread shows as a zombie while others still hold the files. */
const alive = (pid) => {
  try {
    return !/^State:\s+Z[^]*^Threads:\s+1$/m.test(fs.readFileSync(`/proc/${pid}/status`, "utf8"));
  } catch {
    return false;
  }
};

export const WebSocket = createRequire(path.resolve("web/package.json"))("ws");
export const lib = await import(pathToFileURL(path.resolve("web/client-package/dist/index.js")));

class Federation {
  async open(domains) {
    this.dir = path.join(temp, "federation");
    const args = ["up", "--dir", this.dir, "--base-port", `${BASE_PORT}`, "--domains", `${domains}`];
    this.up = spawn(LATTICE, args, { env });
    let said = "";
    for (const out of [this.up.stdout, this.up.stderr]) out.on("data", (data) => (said += data));
    await within(180_000, () => said.includes("Ready.") || this.up.exitCode !== null);
    if (!said.includes("Ready.")) throw new Error(`lattice up did not start: ${said.trim().replaceAll("\n", " ")}`);
    this.file = path.join(this.dir, "federation.json");
    this.layout = JSON.parse(fs.readFileSync(this.file, "utf8"));
  }
  domain(name) {
    return this.layout.domains.find((it) => it.name === name.split("@").at(-1));
  }
  living(name) {
    return [0, 1, 2].filter((i) => alive(this.domain(name).pids[i]));
  }
  signal(name, signal, nodes = [0, 1, 2]) {
    for (const i of nodes) if (alive(this.domain(name).pids[i])) process.kill(this.domain(name).pids[i], signal);
  }
  relay(signal) {
    for (const pid of this.layout.relay_pids) if (alive(pid)) process.kill(pid, signal);
  }
  async kill(name, nodes = [0, 1, 2]) {
    this.signal(name, "SIGKILL", nodes);
    await until("the nodes to end", () => nodes.every((i) => !alive(this.domain(name).pids[i])));
  }
  /** Starts the nodes that are down, and waits until all three serve. */
  async start(name) {
    const domain = this.domain(name);
    for (const i of [0, 1, 2]) {
      if (alive(domain.pids[i])) continue;
      const log = fs.openSync(domain.configs[i].replace(/toml$/, "log"), "a");
      const options = `-XX:ActiveProcessorCount=4 ${env.LATTICE_JAVA_OPTS}`;
      const node = spawn(LATTICE, ["node", domain.configs[i]], { env: { ...env, LATTICE_JAVA_OPTS: options }, stdio: ["ignore", log, log], detached: true });
      node.unref();
      domain.pids[i] = node.pid;
    }
    fs.writeFileSync(this.file, show(this.layout));
    for (const i of [0, 1, 2])
      await until(`${name} to serve`, async () => (await this.admin(name, "GET", "accounts?limit=1", undefined, i)).ok, 120_000);
  }
  lattice(name, node, ...words) {
    return promisify(execFile)(LATTICE, words, { env: { ...process.env, LATTICE_CONFIG: this.domain(name).configs[node] } });
  }
  backUp(name) {
    return this.lattice(name, 0, "backup", path.join(temp, "backup"));
  }
  /** Restores the nodes, which must be down, and starts them. */
  async restore(name) {
    await Promise.all([0, 1, 2].map((node) => this.lattice(name, node, "restore", path.join(temp, "backup"), "--keep-tokens")));
    await this.start(name);
  }
  admin(name, method, call, body, node = 0) {
    const domain = this.domain(name);
    const secret = fs.readFileSync(path.join(this.dir, domain.name, "admin.secret"), "utf8").trim();
    const headers = { Authorization: `Bearer ${secret}`, "Content-Type": "application/json" };
    return fetch(`${domain.urls[node]}/admin/${call}`, { method, headers, body: body && show(body), signal: AbortSignal.timeout(20_000) });
  }
  /** The document's canonical bytes at a domain. */
  async content(name, id) {
    return Buffer.from(await (await this.admin(name, "GET", `content?conversation=${id}`)).arrayBuffer());
  }
  /** A new account. */
  async account(name, domain) {
    name += Math.random().toString(36).slice(2, 6);
    const { urls } = this.domain(domain);
    const account = { address: `${name}@${domain}`, name, password: "correct horse", token: `${name}.${"t".repeat(24)}`, urls };
    const answer = await this.admin(domain, "POST", "accounts", [{ name, password: account.password, token: account.token }]);
    if (!answer.ok) throw new Error(await answer.text());
    account.api = async (method, call, body) => {
      for (const url of urls) {
        const headers = { Authorization: `Bearer ${account.token}`, ...(body && { "Content-Type": "application/json" }) };
        const answer = await fetch(`${url}/v1/${call}`, { method, headers, body: body && show(body), signal: AbortSignal.timeout(40_000) }).catch(() => undefined);
        if (answer && answer.status !== 503) return { ...(await answer.json().catch(() => ({}))), status: answer.status };
      }
      return { status: 503 };
    };
    account.create = async (text, others = []) => {
      const participants = others.map(({ address }) => ({ address, role: "editor" }));
      const name = `c${Math.random().toString(36).slice(2, 10)}`;
      const made = await account.api("POST", "conversations?wait=30", { name, text, participants });
      if (made.status !== 201) throw new Error(show(made));
      const id = `${domain}/${name}`;
      for (const it of others) await until("the invitation", async () => (await it.api("GET", `conversations/${id}`)).status === 200);
      return id;
    };
    account.texts = async (id) => (await account.api("GET", `conversations/${id}`)).messages.map((it) => it.text);
    /** The packaged client. `link.cut()` takes it off the network, and `link.mend()` brings it back. */
    account.client = (options = {}) => {
      const link = { up: true, sockets: new Set(), dialled: 0 };
      const openSocket = (url) => {
        const socket = new WebSocket(link.up ? url : `ws://127.0.0.1:${BASE_PORT + 29}/`, { maxPayload: 256 << 20 });
        link.dialled++;
        link.sockets.add(socket);
        socket.on("close", () => link.sockets.delete(socket));
        options.watch?.(socket);
        return socket;
      };
      const client = new lib.Client({ address: account.address, token: account.token, nodes: urls, openSocket, ...options });
      link.cut = () => ((link.up = false), link.sockets.forEach((socket) => socket.terminate()));
      link.mend = () => ((link.up = true), client.retryNow());
      return Object.assign(client, { link });
    };
    return account;
  }
  async close() {
    if (!this.layout) return void this.up?.kill();
    this.relay("SIGCONT");
    for (const { name } of this.layout.domains) await this.kill(name);
    this.up.kill();
    await until("lattice up to end", () => !alive(this.up.pid));
  }
}

export const plain = (text) => [{ text, attributes: new Map() }];
/** Adds text at the end of a message. */
export const append = (conversation, message, text) =>
  conversation.edit((edits) => edits.insert(message, message.items.before(message.items.length), plain(text)));

/** Runs `test`, which returns what is wrong, or nothing. */
export async function run(test, domains = 2, javaOptions = env.LATTICE_JAVA_OPTS) {
  env.LATTICE_JAVA_OPTS = javaOptions;
  const federation = new Federation();
  let code = 2;
  let line;
  try {
    await federation.open(domains);
    const wrong = await test(federation);
    [code, line] = wrong ? [1, `BUG: ${wrong}`] : [0, "OK: the right thing happened"];
  } catch (error) {
    console.error(error);
    line = `COULD NOT SET UP: ${error.message}`;
  }
  await federation.close().catch(console.error);
  fs.rmSync(temp, { recursive: true, force: true, maxRetries: 5 });
  console.log(line);
  process.exit(code);
}
