// What run.mjs and compare.mjs both take.
import { availableParallelism } from "node:os";

export const PEERS = ["lattice", "sharedb", "sharedb-mongo", "hocuspocus", "hocuspocus-batched"];

export const RUN_OPTIONS = {
  cores: { type: "string", default: `0-${availableParallelism() - 1}` },
  warmup: { type: "string", default: "45" },
  seconds: { type: "string", default: "15" },
  seed: { type: "string", default: "1" },
};
