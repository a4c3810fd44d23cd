// Starts a peer's server and workers, each process on a core of its own, and ends them on exit.
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { caller } from "./rpc.mjs";

/** Set aside for every peer, so that all have the same cores for their clients. */
export const SERVER_CORES = 3;

const LATTICE = join(import.meta.dirname, "../../lattice");
const TICKS_PER_SECOND = 100;
const children = [];
const dataDir = mkdtempSync(join(tmpdir(), "peers-"));
let serverPids = [];

process.on("exit", () => {
  for (const pid of [...serverPids, ...children.map((child) => child.pid)]) {
    try {
      process.kill(pid, "SIGKILL");
    } catch {
      // It has ended already.
    }
  }
  rmSync(dataDir, { recursive: true, force: true, maxRetries: 5 });
});
for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(1));

function pinned(cores, command, stdio = ["pipe", "pipe", "inherit"]) {
  const child = spawn("taskset", ["-c", cores, ...command], { stdio });
  children.push(child);
  return child.on("exit", (code, signal) => {
    throw new Error(`${command.join(" ")} ended (${code ?? signal})`);
  });
}

/** User plus system time of some processes together. */
export function cpuSeconds(pids) {
  const ticks = pids.map((pid) => {
    const fields = readFileSync(`/proc/${pid}/stat`, "utf8").split(") ")[1].split(" ");
    return Number(fields[11]) + Number(fields[12]);
  });
  return ticks.reduce((sum, each) => sum + each, 0) / TICKS_PER_SECOND;
}

async function startMongo(core) {
  const probe = createServer().listen(0, "127.0.0.1");
  await once(probe, "listening");
  const { port } = probe.address();
  await once(probe.close(), "close");
  const options = `--bind_ip 127.0.0.1 --port ${port} --nounixsocket --wiredTigerCacheSizeGB 4`;
  const { pid } = pinned(core, ["mongod", "--dbpath", dataDir, ...options.split(" ")], "ignore");
  return { pids: [pid], url: `mongodb://127.0.0.1:${port}/peers?journal=true` };
}

function commandFor(peer, role) {
  return peer === "lattice"
    ? [LATTICE, "peers", role]
    : [process.execPath, join(import.meta.dirname, `${role}.mjs`)];
}

/** Starts a server holding `docs` copies of `text`, and a worker on each remaining core. */
export async function start(peer, cores, documents) {
  // Builds Lattice if its sources have changed, while every core is still free.
  if (peer === "lattice")
    execFileSync(LATTICE, ["--version"], { stdio: ["ignore", "ignore", "inherit"] });
  const mongo = peer === "sharedb-mongo" ? await startMongo(cores[1]) : undefined;
  const serverCores = cores.slice(0, peer === "lattice" ? SERVER_CORES : 1);
  const server = caller(pinned(serverCores.join(","), commandFor(peer, "server")));
  const workers = cores.slice(SERVER_CORES).map((core) => {
    const child = pinned(core, commandFor(peer, "worker"));
    return { pid: child.pid, call: caller(child) };
  });
  const { urls, pids } = await server("start", {
    peer,
    dataDir,
    mongoUrl: mongo?.url,
    ...documents,
  });
  serverPids = pids;
  pids.forEach((pid, i) => execFileSync("taskset", ["-a", "-p", "-c", serverCores[i], pid]));
  return { urls, workers, serverPids, dbPids: mongo?.pids ?? [] };
}
