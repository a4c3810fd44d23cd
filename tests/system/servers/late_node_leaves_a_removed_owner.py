"""A restored node that starts late does not remove an owner whose removal its old data shows.

After the backup Mallory hands her conversation to Alice, who removes her. Two nodes lose their
disks. All three are restored, and the operator proceeds without the third, which starts a moment
later. Mallory must then be out. In the control, it starts with the others.
"""

import shutil

from access import back_up, give, reads_new_text, remove, roles
from rig import CONTROL, Node, Rig, each, main, need, within


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    for name in ["alice", "bob", "mallory"]:
        alpha.add(name)
    pad = alpha.create("mallory", "pad", "alice@alpha.test", "bob@alpha.test")
    file = back_up(alpha)
    give(alpha, "mallory", pad, "alice", "owner")
    remove(alpha, "alice", pad, "mallory")
    remove(alpha, "alice", pad, "bob")
    alpha.stop()
    *emptied, late = alpha.nodes
    for node in emptied:
        shutil.rmtree(node.data)
    each(lambda node: node.cli("restore", file, "--keep-tokens"), alpha.nodes)
    if not CONTROL:
        each(Node.start, emptied)
        need(within(60, lambda: all(node.status() for node in emptied)), "they do not start")
        emptied[0].cli("proceed-without", 2, "--yes")
        alpha.serving()
    each(Node.start, alpha.nodes if CONTROL else [late])
    need(within(90, alpha.serves), "the third node does not serve")
    need(within(20, lambda: "bob" not in roles(alpha, "alice", pad)), "no find was applied")

    if reads_new_text(alpha, "alice", pad, "mallory"):
        print(alpha.serving().cli("status", check=False))
        return f"the removed owner reads new text: {roles(alpha, 'alice', pad)}"
    return None


if __name__ == "__main__":
    main(story)
