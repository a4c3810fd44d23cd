"""A node's logs must fit its memory together, while its disk takes no writes.

One of three nodes has the smallest memory, and the domain has 50 shards. A preloaded library holds
up that node's writes to its logs, while people paste 400 MB. It must catch up afterwards.

With --control nothing is held up.
"""

from concurrent.futures import ThreadPoolExecutor

import rig as harness
import shards
from preloaded import compiled, preloading
from rig import CONTROL, Rig, main, need, within

SHIM = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t offset) {
  char link[40], path[512] = "";
  sprintf(link, "/proc/self/fd/%d", file);
  if (readlink(link, path, 511) > 0 && strstr(path, "/log/")) {
    while (!access(getenv("STALL_WHILE"), F_OK)) usleep(100000);
  }
  return syscall(SYS_pwrite64, file, bytes, count, offset);
}
"""
SHARDS = 50
PEOPLE = [f"user{number}" for number in range(8)]


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    first, second, small = alpha.nodes
    shards.allow_splits(alpha)
    stall = rig.folder / "stall"
    options = "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -XX:MaxRAM="
    harness.OPTIONS = options + "4g"
    for server in rig.relay, first, second:
        server.start()
    harness.OPTIONS = options + "1280m"
    with preloading(compiled(rig, SHIM), STALL_WHILE=str(stall)):
        small.start()
    alpha.found()
    need(within(120, alpha.serves), "the domain does not serve")
    for name in PEOPLE:
        alpha.add(name)
    widest_first = [0] + [shard for level in range(6) for shard in range(1, 2**level + 1)]
    for shard in widest_first[:SHARDS - 1]:
        shards.split(alpha, shard)

    def paste(number: int) -> None:
        alpha.save(PEOPLE[number % len(PEOPLE)], "POST", "/conversations",
                   {"name": f"pad{number}", "text": "x" * 200_000}, node=first)

    if not CONTROL:
        stall.touch()
    try:
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(paste, range(2000)))
    finally:
        stall.unlink(missing_ok=True)
    served = within(120, lambda: small.ready() or not small.running())
    if not small.running():
        return f"the small node ended: {small.log().splitlines()[-1]:.200}"
    return None if served else "the small node does not catch up"


main(story)
