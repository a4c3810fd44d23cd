// The whole comparison: raises each peer's rate until it fails, then prints the tables.
import { spawnSync } from "node:child_process";
import { appendFileSync } from "node:fs";
import { join } from "node:path";
import { parseArgs } from "node:util";
import { PEERS, RUN_OPTIONS } from "./options.mjs";
import { holds, report } from "./tables.mjs";

// Each peer starts a little below its known limit, because a run takes over a minute.
const LADDERS = {
  hot: {
    rates: [25, 50, 100, 250, 500, 1000, 2000, 3000, 4000, 6000, 9000, 12_000, 18_000, 24_000],
    from: {
      lattice: 4000,
      sharedb: 100,
      "sharedb-mongo": 25,
      hocuspocus: 100,
      "hocuspocus-batched": 1000,
    },
  },
  many: {
    rates: [200, 400, 600, 1000, 1500, 2000, 2500, 3000, 4000, 6000, 9000, 12_000, 18_000],
    from: {
      lattice: 4000,
      sharedb: 2000,
      "sharedb-mongo": 400,
      hocuspocus: 1500,
      "hocuspocus-batched": 1500,
    },
  },
};

const { values } = parseArgs({
  options: {
    ...RUN_OPTIONS,
    peers: { type: "string", default: PEERS.join(",") },
    scenarios: { type: "string", default: "hot,many,light,stale" },
    results: { type: "string", default: join(import.meta.dirname, "results.jsonl") },
  },
});
const passedOn = Object.keys(RUN_OPTIONS).map((name) => `--${name}=${values[name]}`);

/** Returns whether the peer kept up, or undefined if the run itself failed. */
function run(...args) {
  const command = [join(import.meta.dirname, "run.mjs"), ...args, ...passedOn];
  const { status, stdout } = spawnSync(process.execPath, command, {
    stdio: ["ignore", "pipe", "inherit"],
  });
  if (status !== 0) {
    process.exitCode = 1;
    return undefined;
  }
  process.stderr.write(stdout);
  appendFileSync(values.results, stdout);
  return holds(JSON.parse(stdout));
}

/** Climbs while the peer keeps up. If it fails at once, steps down instead. */
function findLimit(scenario, peer) {
  const { rates, from } = LADDERS[scenario];
  const first = rates.indexOf(from[peer]);
  const held = run(scenario, peer, rates[first]);
  for (const rate of held ? rates.slice(first + 1) : rates.slice(0, first).reverse()) {
    if (held === undefined || run(scenario, peer, rate) !== held) return;
  }
}

for (const scenario of values.scenarios.split(",")) {
  for (const peer of values.peers.split(",")) {
    if (LADDERS[scenario]) findLimit(scenario, peer);
    else run(scenario, peer, ...(scenario === "light" ? [10] : []));
  }
}
console.log(report(values.results));
