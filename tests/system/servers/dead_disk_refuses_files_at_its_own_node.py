"""A node whose disk has failed in a quiet domain refuses every file for good, as if it were full.

Node 2's disk answers with EIO, to syncs and to the question of how much room it has. Ann uploads
there. With --control that question is still answered.
"""

import os
import time

from preloaded import compiled, preloading
from rig import CONTROL, Rig, call, main, need

FAILING = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static int dead(const char *path) {
  return strstr(path, "alpha.test/data2") && !access(getenv("DEAD"), F_OK) && (errno = EIO);
}
int statvfs64(const char *path, void *room) {
  return !*getenv("ANSWERS") && dead(path)
      ? -1 : ((int (*)(const char *, void *)) dlsym(RTLD_NEXT, "statvfs64"))(path, room);
}
int statvfs(const char *path, void *room) { return statvfs64(path, room); }
static int sync_by(const char *name, int file) {
  char link[40], path[512] = "";
  sprintf(link, "/proc/self/fd/%d", file);
  return readlink(link, path, 511) > 0 && dead(path)
      ? -1 : ((int (*)(int)) dlsym(RTLD_NEXT, name))(file);
}
int fsync(int file) { return sync_by("fsync", file); }
int fdatasync(int file) { return sync_by("fdatasync", file); }
"""


def story(rig: Rig) -> str | None:
    dead = rig.folder / "dead"
    rig.also_stop.enter_context(
        preloading(compiled(rig, FAILING), DEAD=str(dead), ANSWERS="1" if CONTROL else ""))
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    alpha.add("ann")
    path = f"/conversations/{alpha.create('ann', 'talk')}/files?name=a.txt"
    first, second, broken = alpha.nodes
    alpha.lead_by(first, second)
    need(alpha.ask("ann", "POST", path, os.urandom(100), node=broken)[0] == 201, "no file is taken")
    time.sleep(40)  # Until all is written.
    dead.touch()
    answers = []
    for _ in range(10):
        answers.append(alpha.api("ann", "POST", path, os.urandom(100), node=broken))
        time.sleep(3)
    metrics = call(broken.port, "GET", "/metrics", broken.secret)[0]
    print([code for code, _ in answers], "ready:", broken.ready())
    refused = [answer for answer in answers if answer[0] == 413]
    if refused:
        return f"{len(refused)} of 10 uploads got {refused[0]}"
    return None if metrics == 200 else f"its metrics get {metrics}"


main(story)
