// Starts a federation for each worker, since tests freeze its nodes and share its accounts.
// With LATTICE_DIR set, there is one worker, which uses the federation running in that folder.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import type { TestProject } from "vitest/node";

export interface Domain {
  readonly name: string;
  readonly urls: readonly string[];
  readonly users: readonly { readonly name: string; readonly password: string }[];
  readonly pids: readonly number[];
  readonly adminSecret: string;
}

declare module "vitest" {
  interface ProvidedContext {
    federations: Domain[][];
    patienceMs: number;
  }
}

export default async function setup(project: TestProject): Promise<() => Promise<void>> {
  const given = process.env.LATTICE_DIR;
  const dirs = given ? [given] : [];
  const stops: (() => Promise<void>)[] = [];
  const stopAll = async () => {
    await Promise.all(stops.map((stop) => stop()));
  };
  try {
    while (dirs.length < project.config.maxWorkers) {
      const dir = mkdtempSync(join(tmpdir(), "lattice-web-"));
      dirs.push(dir);
      stops.push(await up(dir));
    }
    for (const dir of dirs) for (const domain of domainsIn(dir)) await exempt(domain);
  } catch (error) {
    await stopAll();
    throw error;
  }
  project.provide("federations", dirs.map(domainsIn));
  return stopAll;
}

function domainsIn(dir: string): Domain[] {
  const text = readFileSync(join(dir, "federation.json"), "utf8");
  return (JSON.parse(text) as { domains: Domain[] }).domains.map((domain) => ({
    ...domain,
    adminSecret: readFileSync(join(dir, domain.name, "admin.secret"), "utf8").trim(),
  }));
}

/** The tests share a few accounts, which invite more strangers than people may. */
export async function exempt(domain: Domain, isExempt = true): Promise<void> {
  const response = await fetch(`${domain.urls[0]}/admin/accounts?exempt=${Number(isExempt)}`, {
    method: "POST",
    headers: { Authorization: `Bearer ${domain.adminSecret}` },
    body: JSON.stringify(domain.users.map(({ name }) => ({ name }))),
  });
  if (response.status === 503) await exempt(domain, isExempt);
  else if (!response.ok) throw new Error(await response.text());
}

async function up(dir: string): Promise<() => Promise<void>> {
  const options = ["--dir", dir, "--base-port", "0"];
  options.push("--setting", 'push_services = ["http://127.0.0.1:*"]');
  const child = spawn("../lattice", ["up", ...options], { stdio: ["ignore", "pipe", "inherit"] });
  const exited = once(child, "exit");
  for await (const line of createInterface(child.stdout)) {
    if (!line.startsWith("Ready")) continue;
    return async () => {
      child.kill();
      await exited;
      rmSync(dir, { recursive: true });
    };
  }
  throw new Error(`./lattice up ended before it was ready. Its logs are in ${dir}.`);
}
