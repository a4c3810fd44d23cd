import { availableParallelism } from "node:os";
import { defineConfig } from "vitest/config";
import { serviceWorker } from "./worker.config.ts";

/** How long a browser test waits for any one thing. A busy machine may stall for many seconds. */
const PATIENCE_MS = 90_000;

/** Each worker of the browser's tests has its own. */
const federations = availableParallelism() >= 32 ? 4 : 2;

const inBrowser = {
  globalSetup: "test/support/federation-setup.ts",
  testTimeout: 6 * PATIENCE_MS,
  hookTimeout: 2 * PATIENCE_MS,
  provide: { patienceMs: PATIENCE_MS },
  expect: { poll: { timeout: PATIENCE_MS } },
};

export default defineConfig({
  plugins: [serviceWorker],
  build: {
    // For older ones, light-dark() is compiled into rules that ignore the theme a person chose.
    target: ["chrome131", "firefox140", "safari18.2"],
    // The nodes' Content-Security-Policy forbids inline assets.
    assetsInlineLimit: 0,
    chunkSizeWarningLimit: 700,
  },
  test: {
    projects: [
      { test: { name: "unit", include: ["test/unit/*.test.ts"], testTimeout: 60_000 } },
      {
        test: {
          name: "browser",
          include: ["test/browser/*.test.ts"],
          maxWorkers: process.env.LATTICE_DIR ? 1 : federations,
          sequence: { groupOrder: 1 },
          ...inBrowser,
        },
      },
      {
        test: {
          name: "measure",
          include: ["test/measure/*.test.ts"],
          maxWorkers: 1,
          sequence: { groupOrder: 2 },
          ...inBrowser,
        },
      },
    ],
  },
});
