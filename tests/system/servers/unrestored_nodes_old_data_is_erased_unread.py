"""A node that was left out of a restore erases the only old data, and access comes back.

After the backup, someone is removed and an account is disabled. Two nodes lose their disks, and
are restored. The third is started as it is. The nodes must say so and wait, or keep that access
ended. The control restores the third too.
"""

import shutil
import time

from access import back_up, reads_new_text, remove
from rig import CONTROL, Node, Rig, each, main, need, within


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    for name in ["alice", "dave", "mallory"]:
        alpha.add(name)
    pad = alpha.create("alice", "pad", "mallory@alpha.test", "dave@alpha.test")
    file = back_up(alpha)
    remove(alpha, "alice", pad, "mallory")
    alpha.serving().cli("accounts", "disable", "dave")
    time.sleep(1)
    alpha.stop()
    intact, *lost = alpha.nodes
    for node in lost:
        shutil.rmtree(node.data)
    each(lambda node: node.cli("restore", file, "--keep-tokens"), alpha.nodes if CONTROL else lost)
    each(Node.start, alpha.nodes)
    if not within(40, alpha.serves):
        need(not CONTROL, "the domain does not serve")
        return None
    print("status exits", intact.cli("status", check=False)[0], "and the node has set aside",
          [folder.name for folder in intact.data.glob("set-aside-*")])

    wrong = []
    if reads_new_text(alpha, "alice", pad, "mallory"):
        wrong.append("someone who was removed reads new text")
    if alpha.texts("dave", pad) != 401:
        wrong.append("a disabled account reads")
    return "; ".join(wrong) or None


if __name__ == "__main__":
    main(story)
