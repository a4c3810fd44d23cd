"""A node that booted on a full disk must keep a voucher once it has room and serves.

Or its next plain restart, beside a node that is down, stops the domain.
With --control its disk has room when it boots.
"""

import time

from preloaded import compiled, preloading
from rig import CONTROL, Rig, main, need, until, within

FULL = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t write(int file, const void *bytes, size_t size) {
  char link[40], path[512] = "";
  sprintf(link, "/proc/self/fd/%d", file);
  if (readlink(link, path, 511) > 0 && strstr(path, "alpha.test/data")
      && !access(getenv("FULL"), F_OK)) return errno = ENOSPC, -1;
  return syscall(SYS_write, file, bytes, size);
}
"""


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    alpha.add("ann")
    talk = alpha.create("ann", "talk")
    first, booted, lost = alpha.nodes
    full = rig.folder / "full"
    booted.lose_power()
    if not CONTROL:
        full.touch()
    with preloading(compiled(rig, FULL), FULL=str(full)):
        booted.start()
    until("it runs", booted.status)
    time.sleep(3)
    full.unlink(missing_ok=True)
    until("all serve", alpha.serves)
    alpha.post("ann", talk, "all is well again", booted)
    time.sleep(15)
    print("Its problems:", booted.status().get("problems"))
    lost.lose_power()
    alpha.post("ann", talk, "two carry on", booted)
    booted.stop()
    booted.start()
    until("it runs again", booted.status)
    need(first.running(), "the first node has ended")
    if within(45, lambda: first.ready() and booted.ready()):
        return None
    return f"45 s after a restart of the process nothing serves: {booted.status().get('state')}"


main(story)
