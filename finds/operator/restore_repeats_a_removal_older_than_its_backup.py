"""A restore removes someone for a removal that is older than their invitation in its own backup.

Bob is removed, and a backup is taken. The operator restores an older one, and bob is invited again.
The newest backup has him, and nobody removes him after it. The operator restores the middle backup
by mistake, and then the newest. Bob must take part. The control leaves out the mistake.
"""

from access import back_up, give, remove, restore, roles
from rig import CONTROL, Rig, main


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    for name in ["alice", "bob"]:
        alpha.add(name)
    pad = alpha.create("alice", "pad", "bob@alpha.test")
    oldest = back_up(alpha, "oldest")
    for _ in range(3):
        alpha.post("alice", pad, "lost")
    remove(alpha, "alice", pad, "bob")
    middle = back_up(alpha, "middle")
    restore(alpha, oldest)
    give(alpha, "alice", pad, "bob", "editor")
    newest = back_up(alpha, "newest")
    if not CONTROL:
        restore(alpha, middle)
    restore(alpha, newest)

    found = roles(alpha, "alice", pad)
    return None if "bob" in found else f"the backup's saved invitation is undone: {found}"


if __name__ == "__main__":
    main(story)
