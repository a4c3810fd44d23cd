"""A node whose disk has failed, and which says so, is still chosen to take copies.

Of five nodes, node 3 has no copy, and its syncs fail.
Node 0 is drained, and node 4 could take over.
--control: the disk works.
"""

import shards
from preloaded import compiled, preloading
from rig import CONTROL, Rig, main, need, within

FAILING = r"""
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) {
  if (access(getenv("FAIL_WHILE"), F_OK)) return syscall(SYS_fsync, file);
  errno = EIO;
  return -1;
}
int fdatasync(int file) { return fsync(file); }
"""


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    alpha.add("ann")
    alpha.create("ann", "pad")
    well, switch = alpha.nodes[1], rig.folder / "fail"
    with preloading(compiled(rig, FAILING), FAIL_WHILE=str(switch)):
        shards.grow(rig, alpha, 4)
    if not CONTROL:
        switch.touch()
    need(within(90, shards.add_node(rig, alpha, 4).ready), "node 4 does not serve")
    need(CONTROL or within(30, lambda: "cannot write" in str(alpha.nodes[3].status())),
         "node 3 does not say that its disk has failed")
    need(well.admin("POST", "/nodes/0/drain")[0] == 204, "the drain was not taken")
    if within(120, lambda: len(well.admin("GET", "/nodes")[1]["nodes"]) == 4, 1):
        return None
    return "the drain stands still:\n" + well.cli("status", check=False)[1]


main(story)
