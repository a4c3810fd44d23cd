"""The drain of a node never ends if a sync of one shard's log hangs, while its map can be written.

--control: the disk works.
"""

import time

import shards
from preloaded import compiled, preloading
from rig import CONTROL, Rig, main, need, until, within

HANGING = r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) {
  char link[40], path[512] = "";
  sprintf(link, "/proc/self/fd/%d", file);
  if (readlink(link, path, 511) > 0 && strstr(path, "/shards/1/log/")) {
    while (!access(getenv("HANG_WHILE"), F_OK)) usleep(20000);
  }
  return syscall(SYS_fsync, file);
}
int fdatasync(int file) { return fsync(file); }
"""


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    alpha.add("ann")
    pad = alpha.create("ann", "pad")
    shards.split(alpha, 0)
    hung, well, switch = alpha.nodes[0], alpha.nodes[1], rig.folder / "hang"
    hung.stop()
    with preloading(compiled(rig, HANGING), HANG_WHILE=str(switch)):
        hung.start()
    until("it serves", hung.ready)
    if not CONTROL:
        switch.touch()
    try:
        alpha.post("ann", pad, "saved beside a hung log", well)
        time.sleep(7)
        need(within(90, shards.add_node(rig, alpha, 3).ready), "node 3 does not serve")
        need(well.admin("POST", "/nodes/0/drain")[0] == 204, "the drain was not taken")
        if within(90, lambda: len(well.admin("GET", "/nodes")[1]["nodes"]) == 3, 1):
            return None
        return "the drain does not end:\n" + well.cli("status", check=False)[1]
    finally:
        switch.unlink(missing_ok=True)


main(story)
