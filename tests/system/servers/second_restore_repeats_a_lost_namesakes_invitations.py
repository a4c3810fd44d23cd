"""A second restore repeats the invitations of a lost conversation in a later one of its name.

After the backup, Alice creates "pad" with Mallory and Dave, and removes Dave. A restore loses it.
She creates "pad" anew, with Mallory and a partner's user, and removes Mallory. The same backup is
restored again, and the partner gives "pad" back. In the control, the first had another name.
"""

from access import back_up, reads_new_text, remove, restore, roles
from rig import CONTROL, Rig, main, need, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 3), rig.domain("beta.test", 1)
    rig.federate()
    for name in "alice", "mallory", "dave":
        alpha.add(name)
    beta.add("bob")
    file = back_up(alpha)
    lost = alpha.create("alice", "other" if CONTROL else "pad",
                        "mallory@alpha.test", "dave@alpha.test")
    remove(alpha, "alice", lost, "dave")
    restore(alpha, file)

    pad = alpha.create("alice", "pad", "mallory@alpha.test", "bob@beta.test")
    remove(alpha, "alice", pad, "mallory")
    alpha.post("alice", pad, "secret")
    need(within(30, lambda: beta.texts("bob", pad) == ["first", "secret"]), "the follower lags")
    restore(alpha, file)

    if reads_new_text(alpha, "alice", pad, "mallory"):
        return f"Mallory was removed, but reads new text: {roles(alpha, 'alice', pad)}"
    return None


if __name__ == "__main__":
    main(story)
