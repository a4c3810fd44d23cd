"""A second restore makes someone an owner whose invitation the first one had given up.

After the backup, alice makes mallory an owner and removes dave. A restore loses the invitation, so
mallory takes no part and nobody has cause to remove her. Later alice hands over to bob and leaves.
The same backup is restored again. Mallory is in neither the backup nor the last state, and must
stay out. In the control, alice stays an owner.
"""

from access import back_up, give, reads_new_text, remove, restore, roles
from rig import CONTROL, Rig, main, need


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    for name in ["alice", "bob", "dave", "mallory"]:
        alpha.add(name)
    pad = alpha.create("alice", "pad", "bob@alpha.test", "dave@alpha.test")
    give(alpha, "alice", pad, "bob", "owner")
    file = back_up(alpha)
    give(alpha, "alice", pad, "mallory", "owner")
    remove(alpha, "alice", pad, "dave")
    restore(alpha, file)
    need(not reads_new_text(alpha, "bob", pad, "mallory"), "the invitation was not lost")
    if not CONTROL:
        remove(alpha, "alice", pad, "alice")
    print("before the second restore:", roles(alpha, "bob", pad))
    restore(alpha, file)

    print("after it:", roles(alpha, "bob", pad))
    reads = reads_new_text(alpha, "bob", pad, "mallory")
    return "someone who took no part is an owner, and reads new text" if reads else None


if __name__ == "__main__":
    main(story)
