"""A node whose file `committed` fails every write drops out each second, even after replace-node.

In the control, the log's files fail instead, and replace-node repairs the node.
It needs cc, for a library that fails each write to a file whose sticky bit is set.
"""

import os
import stat
import time

from preloaded import compiled
from rig import CONTROL, Rig, main, need, within

FAULT = """
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite64(int fd, const void *from, size_t count, off_t at) {
  struct stat s;
  if (fstat(fd, &s) || !(s.st_mode & S_ISVTX)) return syscall(SYS_pwrite64, fd, from, count, at);
  errno = EIO;
  return -1;
}
"""


def story(rig: Rig) -> str | None:
    os.environ["LD_PRELOAD"] = compiled(rig, FAULT)
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    alpha.add("alice")
    pad = alpha.create("alice", "pad")
    bad, *others = alpha.nodes
    need(within(10, (bad.data / "committed").exists), "there is no mark")
    for file in bad.data.glob("log/segment-*" if CONTROL else "committed"):
        file.chmod(0o1600)
    alpha.post("alice", pad, "saved", others[0])

    def let_go() -> bool:
        return not CONTROL and not any(
            file.stat().st_mode & stat.S_ISVTX for file in bad.data.glob("committed"))

    need(within(20, lambda: let_go() or not bad.ready()), "the node met no fault")
    bad.stop()
    need(within(30, lambda: all(node.ready() for node in others)), "the others do not serve")
    bad.cli("replace-node")
    bad.start()
    within(30, bad.ready)

    time.sleep(3)
    if within(5, lambda: "storage failed" in bad.status().get("state", "")):
        return f"after replace-node: {bad.status().get('state')}"
    return None


if __name__ == "__main__":
    main(story)
