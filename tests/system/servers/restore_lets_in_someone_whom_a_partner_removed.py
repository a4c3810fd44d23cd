"""A restore repeats an invitation, but not its removal by another domain's user.

After the backup, Alice invites Mallory and removes Dave. Bob, of a partner's domain, removes
Mallory. The partner is then gone for good, so the operator ends the recovery. Mallory is in neither
the backup nor the last state. In the control, Alice removes her.
"""

from access import back_up, give, reads_new_text, remove, restore, roles
from rig import CONTROL, Rig, main, need, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 3), rig.domain("beta.test", 1)
    rig.federate()
    for name in "alice", "mallory", "dave":
        alpha.add(name)
    beta.add("bob")
    pad = alpha.create("alice", "pad", "bob@beta.test", "dave@alpha.test")
    file = back_up(alpha)

    give(alpha, "alice", pad, "mallory", "editor")
    remove(alpha, "alice", pad, "dave")
    need(within(30, lambda: isinstance(beta.texts("bob", pad), list)), "the follower lags")
    if CONTROL:
        remove(alpha, "alice", pad, "mallory")
    else:
        remove(beta, "bob", pad, "mallory@alpha.test")
    need(sorted(roles(alpha, "alice", pad)) == ["alice", "bob"], "Mallory was not removed")
    beta.stop()
    restore(alpha, file)
    alpha.serving().cli("end-recovery", "--yes")

    if reads_new_text(alpha, "alice", pad, "mallory"):
        return "Mallory, who was removed and is not in the backup, reads new text"
    return None


if __name__ == "__main__":
    main(story)
