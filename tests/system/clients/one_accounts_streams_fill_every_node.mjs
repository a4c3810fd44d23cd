// The nodes may open 4,096 files, which is the kernel's default hard limit, so each takes 3,096 connections.
// One account opens 3,200 streams on each, which is within its share of 5,000. Nobody else can connect, not even the operator.
// With --control the nodes may open 8,192 files. The script itself needs 10,000.
import fs from "node:fs";
import net from "node:net";
import os from "node:os";
import path from "node:path";

const STREAMS = 3200;
const files = process.argv.includes("--control") ? 8192 : 4096;
const launcher = path.join(os.tmpdir(), `lattice-few-files-${process.pid}`);
const real = path.resolve(process.env.LATTICE ?? "target/current/bin/lattice");
fs.writeFileSync(launcher, `#!/bin/bash\nulimit -n ${files} && exec "${real}" "$@"\n`, { mode: 0o755 });
process.on("exit", () => fs.rmSync(launcher));
process.env.LATTICE = launcher;
const { run, sleep, within } = await import("../harness/rig.mjs");

await run(async (federation) => {
  const bot = await federation.account("bot", "alpha.test");
  const alice = await federation.account("alice", "alpha.test");
  let failure;
  for (let i = 1; i <= STREAMS; i++) {
    for (const url of bot.urls) {
      const stream = net.connect(new URL(url).port, "127.0.0.1").resume();
      stream.on("error", (error) => error.code === "EMFILE" && (failure = error));
      stream.write(`GET /v1/events HTTP/1.1\r\nHost: lattice\r\nAuthorization: Bearer ${bot.token}\r\n\r\n`);
    }
    if (i % 20 === 0) await sleep(i > STREAMS - 200 ? 1000 : 60);
  }
  if (failure) throw failure;
  const client = alice.client();
  if (await within(30_000, () => client.state === "connected")) return;
  const admin = await federation.admin("alpha.test", "GET", "accounts?limit=1").then(({ status }) => status, ({ cause }) => cause?.code);
  return `another account cannot connect to any node in 30 s, and the admin API gives ${admin}`;
}, 1);
