"""A restore repeats changes from data that an earlier restore set aside, over a newer backup.

One backup is restored twice, and the second time loses some work, two invitations among it. The
owner invites both people again, and later removes one. The operator gives an account another
password, and takes a new backup. Restoring that at once must change nothing. The control deletes
the earlier restores' old data before it.
"""

import shutil

from access import back_up, give, reads_new_text, remove, restore, roles, set_password, signs_in
from rig import CONTROL, Rig, main


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    for name in ["alice", "carol", "mallory", "erin"]:
        alpha.add(name)
    pad = alpha.create("alice", "pad")
    first = back_up(alpha, "first")
    restore(alpha, first)
    for i in range(100):
        alpha.post("alice", pad, f"lost work {i}")
    give(alpha, "alice", pad, "carol", "editor")
    give(alpha, "alice", pad, "mallory", "editor")
    set_password(alpha, "erin", "the password from before")
    restore(alpha, first)

    give(alpha, "alice", pad, "carol", "owner")
    give(alpha, "alice", pad, "mallory", "editor")
    remove(alpha, "alice", pad, "mallory")
    set_password(alpha, "erin", "the password from after", "--keep-tokens")
    before = roles(alpha, "alice", pad)
    second = back_up(alpha, "second")
    if CONTROL:
        for node in alpha.nodes:
            for aside in node.data.glob("set-aside-*"):
                shutil.rmtree(aside)
    restore(alpha, second)

    wrong = []
    if reads_new_text(alpha, "alice", pad, "mallory"):
        wrong.append("someone who was removed before the backup reads new text")
    if (after := roles(alpha, "alice", pad)) != before:
        wrong.append(f"the roles were {before}, and are {after}")
    if signs_in(alpha, "erin", "the password from before"):
        wrong.append("a password that was replaced before the backup signs in")
    return "; ".join(wrong) or None


if __name__ == "__main__":
    main(story)
