"""A restore over the data of a killed 0.1.0 takes saved invitations and role changes as refused.

After the backup, in one conversation
Alice invites Carol, who removes Mallory. In another Bob leaves, and is invited again. The power
fails, and the backup is restored with the new release. Mallory must stay out, and Bob in.
In the control the nodes are stopped in order.
"""

import signal

from access import back_up, give, reads_new_text, remove, restore, roles
from rig import CONTROL, LATTICE, Rig, each, main, release


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3, release("0.1.0"))
    rig.federate()
    for name in ["alice", "bob", "carol", "mallory"]:
        alpha.add(name)
    pad = alpha.create("alice", "pad", "mallory@alpha.test")
    plan = alpha.create("alice", "plan", "bob@alpha.test", "carol@alpha.test")
    file = back_up(alpha)
    give(alpha, "alice", pad, "carol", "editor")
    remove(alpha, "carol", pad, "mallory")
    remove(alpha, "bob", plan, "bob")
    give(alpha, "alice", plan, "bob", "editor")
    give(alpha, "alice", plan, "carol", "reader")
    each(lambda node: node.stop(signal.SIGTERM if CONTROL else signal.SIGKILL), alpha.nodes)
    for node in alpha.nodes:
        node.launcher = LATTICE
    restore(alpha, file)

    wrong = []
    if reads_new_text(alpha, "alice", pad, "mallory"):
        wrong.append("Mallory, who was removed, reads new text")
    if (now := roles(alpha, "alice", plan)) != {"alice": "owner", "bob": "editor",
                                                "carol": "reader"}:
        wrong.append(f"Bob was an editor and Carol a reader, but the roles are {now}")
    return "; ".join(wrong) or None


if __name__ == "__main__":
    main(story)
