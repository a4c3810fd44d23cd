// Turns results into Markdown tables, with the range over runs in each cell.
import { readFileSync } from "node:fs";

const P99_LIMIT_MS = 250;
const STEADY = ["p50", "p99", "serverCpuS", "dbCpuS", "keysPerCpuS", "busiestClientCpuS"];
const STALE = [
  "savedMs",
  "convergedMs",
  "worstLiveMs",
  "worstBeforeMs",
  "serverCpuS",
  "staleClientCpuS",
];

const converged = (run) => run.identical && !run.missing && !run.surplus;
export const holds = (run) => converged(run) && run.p99 < P99_LIMIT_MS;

function range(values) {
  const sorted = values.toSorted((a, b) => (a === "timeout") - (b === "timeout") || a - b);
  return sorted[0] === sorted.at(-1) ? `${sorted[0]}` : `${sorted[0]}–${sorted.at(-1)}`;
}

function table(title, runs, key, columns) {
  if (runs.length === 0) return [];
  const row = (cells) => `| ${cells.join(" | ")} |`;
  const headings = ["peer", key, "runs", ...columns, "converged"];
  const sorted = runs.toSorted((a, b) => a.peer.localeCompare(b.peer) || a[key] - b[key]);
  const rows = [...Map.groupBy(sorted, (run) => `${run.peer} ${run[key]}`).values()].map((group) =>
    row([
      group[0].peer,
      group[0][key],
      group.length,
      ...columns.map((column) => range(group.map((run) => run[column]))),
      `${group.filter(converged).length}/${group.length}`,
    ]),
  );
  return [`### ${title}`, "", row(headings), row(headings.map(() => "---")), ...rows, ""];
}

export function report(file) {
  const runs = readFileSync(file, "utf8")
    .trim()
    .split("\n")
    .map((line) => JSON.parse(line));
  const of = (scenario) => runs.filter((run) => run.scenario === scenario);
  const returns = of("stale").flatMap((run) =>
    [1, 2000].map((edits) => ({ ...run, edits, ...run[`edits${edits}`] })),
  );
  return [
    ...table("Hot document", of("hot"), "rate", STEADY),
    ...table("Many documents", of("many"), "rate", ["docs", ...STEADY]),
    ...table("Light load (the rate is each typist's)", of("light"), "rate", ["p50", "p99"]),
    ...table("Stale client", returns, "edits", STALE),
  ].join("\n");
}
