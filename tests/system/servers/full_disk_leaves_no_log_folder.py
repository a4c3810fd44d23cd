"""A disk that fills while a copy is set aside leaves its node down, also once it has room.

Node 2 gets its disk from between two restores. That has room for two more folders, which
left-behind takes. So the log is moved, and no empty one is made. With --control it has no room.
"""

import shutil
import time

from preloaded import compiled, preloading
from rig import CONTROL, Rig, each, main, until, within

NEARLY_FULL = """
#include <dlfcn.h>
#include <errno.h>
#include <string.h>
#include <unistd.h>
static int filling, made;
int mkdir(const char *path, unsigned mode) {
  filling |= strstr(path, "left-behind") != 0;
  if (filling && !access(FLAG, F_OK) && access(path, F_OK) && made++ >= ROOM) {
    errno = ENOSPC;
    return -1;
  }
  return ((int (*)(const char *, unsigned)) dlsym(RTLD_NEXT, "mkdir"))(path, mode);
}
"""


def story(rig: Rig) -> str | None:
    flag = rig.folder / "full"
    library = compiled(rig, NEARLY_FULL, "-D_GNU_SOURCE", f'-DFLAG="{flag}"',
                       f"-DROOM={0 if CONTROL else 2}")
    domain = rig.domain("alpha.test", 3)
    last = domain.nodes[2]
    rig.federate()
    domain.add("ann")
    pad = domain.create("ann", "pad")
    last.cli("backup", backup := rig.folder / "backup")
    domain.stop()
    each(lambda node: node.cli("restore", backup, "--keep-tokens"), domain.nodes)
    domain.start()
    domain.post("ann", pad, "abandoned")
    domain.stop()
    old = last.data.rename(last.data.with_suffix(".old"))
    each(lambda node: node.cli("restore", backup, "--keep-tokens"), domain.nodes)
    domain.start()
    domain.post("ann", pad, "second")

    last.stop()
    shutil.rmtree(last.data)
    old.rename(last.data)
    flag.touch()
    with preloading(library):
        last.start()
    until("its disk is full", lambda: "No space left" in last.log())
    time.sleep(3)
    flag.unlink()
    if within(60, lambda: domain.texts("ann", pad, last) == ["first", "second"] and last.ready()):
        return None
    return (f"a minute after its disk has room, node 2 runs: {last.running()},"
            f" and says: {last.status().get('state')}")


main(story)
