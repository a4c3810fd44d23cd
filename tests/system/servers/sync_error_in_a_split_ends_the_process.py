"""One passing disk error, as a node opens a new shard's folder, ends its whole process.

A preloaded library fails one sync of node 2's folder shards/1. The operator splits the domain.
Node 2 should try again, as it does after any other failed sync, and serve both shards.
In the control the library fails nothing.
"""

from preloaded import compiled, preloading
from rig import CONTROL, Rig, main, need, steadily, within

SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) {
  static int failed;
  char link[40], path[512] = "";
  sprintf(link, "/proc/self/fd/%d", file);
  if (readlink(link, path, 511) > 0 && !strcmp(path, getenv("FAIL_ONCE")) && !failed++) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_fsync, file);
}
"""


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    first, second, third = alpha.nodes
    for server in rig.relay, first, second:
        server.start()
    failing = "" if CONTROL else str(third.data.resolve() / "shards/1")
    with preloading(compiled(rig, SHIM), FAIL_ONCE=failing):
        third.start()
    alpha.found()
    need(within(120, alpha.serves), "the domain does not serve")
    alpha.add("ann")
    alpha.create("ann", "pad")
    need(within(30, lambda: steadily(
        lambda: first.admin("POST", "/shards/0/halve?shards=1"))[0] == 204), "no split begins")

    def serves_both() -> bool:
        return [it["serving"] for it in third.status().get("shards", [])] == [True, True]

    within(60, lambda: serves_both() or not third.running())
    if not third.running():
        cause = [line for line in third.log().splitlines() if "ERROR" in line][-1]
        return f"node 2 exited after one failed sync: {cause.split(' - ', 1)[-1]}"
    return None if serves_both() else "node 2 does not serve both shards"


if __name__ == "__main__":
    main(story)
