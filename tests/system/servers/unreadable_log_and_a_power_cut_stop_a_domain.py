"""One node's log files go bad for good, and all three nodes lose power. Two disks are whole.

That node must repair itself, and the domain serve. In the control, it alone loses power.
It needs cc, for a library that fails each read of a file whose sticky bit is set.
"""

import os

from preloaded import compiled
from rig import CONTROL, Node, Rig, each, main, within

FAULT = """
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *to, size_t count, off_t at) {
  struct stat s;
  if (fstat(fd, &s) || !(s.st_mode & S_ISVTX)) return syscall(SYS_pread64, fd, to, count, at);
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
    alpha.post("alice", pad, "saved")
    cut = alpha.nodes[:1] if CONTROL else alpha.nodes
    each(Node.lose_power, cut)
    for segment in (alpha.nodes[0].data / "log").glob("segment-*"):
        segment.chmod(0o1600)
    each(Node.start, cut)
    if not within(30, alpha.serves):
        return f"no repair: {[node.status().get('state') for node in alpha.nodes]}"
    print("it met the fault:", "Input/output" in (alpha.folder / "node0.log").read_text())
    seen = [alpha.texts("alice", pad, node) for node in alpha.nodes]
    return None if seen == [["first", "saved"]] * 3 else f"the nodes hold {seen}"


if __name__ == "__main__":
    main(story)
