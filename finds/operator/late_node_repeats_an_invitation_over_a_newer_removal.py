"""A restored node that starts late repeats old changes on top of what owners have done since.

After the backup, Mallory is made a reader. Two nodes lose their disks. All three are restored, but
the third's machine stays off, so the operator proceeds without it. Alice removes Mallory. Then the
third starts. In the control, it starts with the others.
"""

import shutil

from access import back_up, give, reads_new_text, remove, roles
from rig import CONTROL, Node, Rig, each, main, need, within


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    alpha.add("alice")
    alpha.add("mallory")
    pad = alpha.create("alice", "pad", "mallory@alpha.test")
    file = back_up(alpha)
    give(alpha, "alice", pad, "mallory", "reader")
    alpha.stop()
    *emptied, late = alpha.nodes
    for node in emptied:
        shutil.rmtree(node.data)
    each(lambda node: node.cli("restore", file, "--keep-tokens"), alpha.nodes)
    if CONTROL:
        alpha.start()
    else:
        each(Node.start, emptied)
        need(within(60, lambda: all(node.status() for node in emptied)), "they do not start")
        emptied[0].cli("proceed-without", 2, "--yes")

    remove(alpha, "alice", pad, "mallory")
    need(not reads_new_text(alpha, "alice", pad, "mallory"), "Mallory was not removed")
    if not CONTROL:
        late.start()
    need(within(90, alpha.serves), "the third node does not serve")
    if reads_new_text(alpha, "alice", pad, "mallory"):
        return f"a removal after the restore was undone: {roles(alpha, 'alice', pad)}"
    return None


if __name__ == "__main__":
    main(story)
