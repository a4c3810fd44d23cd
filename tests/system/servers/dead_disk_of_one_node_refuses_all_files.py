"""One disk of a split domain fails, and the others refuse every file as if theirs were full.

Node 2's disk answers with EIO, to writes and to the question of how much room it has. The node
is then switched off. With --control that question is still answered.
"""

import os
import time

import shards
from preloaded import compiled, preloading
from rig import CONTROL, Node, Rig, main, need, until, within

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
    alpha, beta = rig.domain("alpha.test", 3), rig.domain("beta.test", 1)
    rig.federate()
    shards.split(alpha, 0)
    alpha.add("ann")
    beta.add("bob")
    path = "/conversations/" + alpha.create("ann", "talk", "bob@beta.test")
    first, second, broken = alpha.nodes
    alpha.lead_by(first, second)

    def upload(node: Node) -> tuple[int, object]:
        return alpha.ask("ann", "POST", path + "/files?name=a.txt", os.urandom(100), node=node)

    need(upload(first)[0] == 201, "no file is taken at all")
    dead.touch()
    alpha.post("ann", path.removeprefix("/conversations/"), "the disk fails", first)
    time.sleep(5)
    print("While it runs:", broken.ready(), str(upload(first))[:150])
    broken.stop()
    until("Bob has it", lambda: beta.api("bob", "GET", path)[0] == 200)
    theirs = beta.save("bob", "POST", path + "/files?name=b.txt", b"from Bob")
    beta.save("bob", "POST", path + "/messages", {"spans": [theirs["span"]]})
    alpha.post("ann", path.removeprefix("/conversations/"), "text is still saved")
    if within(40, lambda: upload(first)[0] == upload(second)[0] == 201, 2):
        return None
    download = alpha.ask("ann", "GET", f"{path}/files/{theirs['digest']}", node=first)
    return f"40 s after it was switched off, an upload gets {upload(first)}, a download {download}"


main(story)
