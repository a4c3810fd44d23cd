"""A second restore repeats each change of participants twice, and so undoes a removal.

After the backup, alice invites mallory, and bob removes her and then leaves. The domain is
restored twice from that backup, with all old data intact. Mallory must stay out.
With HOW=newer, the operator first restores an older backup by mistake, and then the right one,
which was taken after all three changes. The control leaves out the first restore.
"""

import os

from access import back_up, give, reads_new_text, remove, restore, roles
from rig import CONTROL, Rig, main


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    for name in ["alice", "bob", "mallory"]:
        alpha.add(name)
    pad = alpha.create("alice", "pad", "bob@alpha.test")
    first = second = back_up(alpha, "first")
    give(alpha, "alice", pad, "mallory", "editor")
    remove(alpha, "bob", pad, "mallory")
    remove(alpha, "bob", pad, "bob")
    if os.environ.get("HOW") == "newer":
        second = back_up(alpha, "second")
    if not CONTROL:
        restore(alpha, first)
        alpha.post("alice", pad, "between")
        print("after the first restore:", roles(alpha, "alice", pad))
    restore(alpha, second)

    reads = reads_new_text(alpha, "alice", pad, "mallory")
    print("after the last restore:", roles(alpha, "alice", pad))
    return "someone who was removed takes part again, and reads new text" if reads else None


if __name__ == "__main__":
    main(story)
