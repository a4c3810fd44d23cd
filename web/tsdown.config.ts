// Builds the client library's npm package: one module, and one file of types.
import { defineConfig } from "tsdown";

export default defineConfig({
  entry: "src/client/index.ts",
  tsconfig: "src/client/tsconfig.json",
  outDir: "client-package/dist",
  platform: "neutral",
  dts: true,
  logLevel: "warn",
});
