// While the host is away, Bob makes Gina a reader in one tab. The browser's disk is full for the few seconds in which that is saved,
// so the tab cannot delete its record, and never tries again. Later, with room on the disk, he removes her in another tab and types on.
// Neither is sent while the first tab stays open. With --control the disk is never full. It needs gcc.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { createRequire } from "node:module";
import path from "node:path";
import { control, run, show, sleep, temp, until, within } from "../harness/rig.mjs";
import { inPeople, openTab, says, status, type } from "../harness/tabs.mjs";

/** While the file FULL exists, writes under IndexedDB fail with ENOSPC. */
const SHIM = `
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int full(int fd) {
  char link[64], name[4096] = {0};
  if (access(FULL, F_OK)) return 0;
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, name, sizeof name - 1) < 0 || !strstr(name, "/IndexedDB/")) return 0;
  return errno = ENOSPC;
}
ssize_t write(int fd, const void *p, size_t n) { return full(fd) ? -1 : syscall(SYS_write, fd, p, n); }
ssize_t pwrite(int fd, const void *p, size_t n, off_t at) { return full(fd) ? -1 : syscall(SYS_pwrite64, fd, p, n, at); }
ssize_t pwrite64(int fd, const void *p, size_t n, off64_t at) { return full(fd) ? -1 : syscall(SYS_pwrite64, fd, p, n, at); }
`;

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const [bob, gina] = await Promise.all(["bob", "gina"].map((name) => federation.account(name, "beta.test")));
  const id = await alice.create("Plans:", [bob, gina]);
  const role = async () => (await alice.api("GET", `conversations/${id}/participants`)).participants.find((it) => it.address === gina.address)?.role;
  const [full, shim] = [path.join(temp, "full"), path.join(temp, "full.so")];
  execFileSync("gcc", ["-shared", "-fPIC", `-DFULL="${full}"`, "-o", shim, "-x", "c", "-"], { input: SHIM });
  const executablePath = execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim();
  const { chromium } = createRequire(path.resolve("web/package.json"))("playwright-core");
  const options = { executablePath, baseURL: bob.urls[0], env: { ...process.env, LD_PRELOAD: shim } };
  const context = await chromium.launchPersistentContext(path.join(temp, "profile"), options);
  try {
    const [start] = context.pages();
    await start.goto("/favicon.svg");
    await start.evaluate((it) => localStorage.setItem("lattice.1.accounts", it), show([{ address: bob.address, token: bob.token }]));
    const first = await openTab(context, id);
    federation.relay("SIGSTOP");
    await inPeople(first, () => first.getByLabel(`Role of ${gina.address}`).selectOption("reader"));
    await says(first, "Held by your server");
    if (!control) fs.writeFileSync(full, "");
    federation.relay("SIGCONT");
    await until("the role change", async () => (await role()) === "reader");
    await says(first, "Saved");
    await sleep(2000);
    fs.rmSync(full, { force: true });
    await sleep(5000);

    const second = await openTab(context, id);
    await says(second, "Saved");
    await inPeople(second, () => second.getByRole("button", { name: `Remove ${gina.address}` }).click());
    await type(second, " budget");
    const isDone = async () => !(await role()) && (await alice.texts(id))[0] === "Plans: budget";
    if (await within(30_000, isDone)) return;
    const wrong = `after 30 s Gina is still a ${await role()}, the host has ${show(await alice.texts(id))}, and the page says ${show(await status(second))}`;
    await first.close();
    return `${wrong}. Closing the first tab ${(await within(15_000, isDone)) ? "ends" : "does not end"} that`;
  } finally {
    await context.close();
  }
});
