"""A restore of an older backup repeats an invitation that an earlier restore gave up.

Between Monday's and Tuesday's backups someone is removed. After Tuesday's, mallory is invited.
Restoring Tuesday's loses that. Alice invites her again, with bob of another domain, and later
removes her. Then Monday's backup is restored, and bob's domain gives the whole history back.
Mallory must stay out. The control leaves out the invitation that is lost.
"""

from access import back_up, give, reads_new_text, remove, restore, roles
from rig import CONTROL, Rig, main, need, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 3), rig.domain("beta.test", 1)
    rig.federate()
    for name in ["alice", "ann", "mallory"]:
        alpha.add(name)
    beta.add("bob")
    pad = alpha.create("alice", "pad", "ann@alpha.test")
    monday = back_up(alpha, "monday")
    remove(alpha, "alice", pad, "ann")
    tuesday = back_up(alpha, "tuesday")
    if not CONTROL:
        give(alpha, "alice", pad, "mallory", "editor")
    restore(alpha, tuesday)

    give(alpha, "alice", pad, "bob@beta.test", "editor")
    give(alpha, "alice", pad, "mallory", "editor")
    remove(alpha, "alice", pad, "mallory")
    alpha.post("alice", pad, "last")
    need(within(30, lambda: beta.texts("bob", pad) == ["first", "last"]), "the follower lags")
    before = roles(alpha, "alice", pad)
    restore(alpha, monday)
    if reads_new_text(alpha, "alice", pad, "mallory"):
        return f"the roles were {before}, are {roles(alpha, 'alice', pad)}, and she reads new text"
    return None


if __name__ == "__main__":
    main(story)
