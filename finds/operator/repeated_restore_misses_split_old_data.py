"""A `restore` that is killed between two moves splits the old data, and its repeat finds nothing.

Someone is removed after the backup, and the node is killed. `restore` is killed when it has set the
log aside but not the store, and is then run again. In the control it is killed one move later.
It needs `strace`.
"""

import os
import signal
import subprocess

from access import back_up, reads_new_text, remove
from rig import CONTROL, LATTICE, Rig, main, need

MOVES = "rename,renameat,renameat2"


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    node = alpha.nodes[0]
    alpha.add("alice")
    alpha.add("mallory")
    pad = alpha.create("alice", "pad", "mallory@alpha.test")
    for i in range(5):  # So that the log no longer reaches back to the domain's start.
        large = alpha.create("alice", f"large{i}")
        for _ in range(60):
            alpha.post("alice", large, os.urandom(60_000).hex())
    file = back_up(alpha)
    remove(alpha, "alice", pad, "mallory")
    node.stop(signal.SIGKILL)

    killed = subprocess.run(
        ["strace", "-f", "-P", node.data / ("owner" if CONTROL else "store"),
         "-e", f"trace={MOVES}", "-e", f"inject={MOVES}:signal=KILL",
         LATTICE, "restore", file, "--keep-tokens", "--config", node.config], capture_output=True)
    need(killed.returncode != 0 and list(node.data.glob("set-aside-*/log")), "it was not killed")
    _, said = node.cli("restore", file, "--keep-tokens")
    alpha.start()
    if reads_new_text(alpha, "alice", pad, "mallory") and "Cannot read" not in said:
        return "someone who was removed reads new text, and `restore` named no unreadable data"
    return None


if __name__ == "__main__":
    main(story)
