"""A second restore undoes a removal, if the clock was ahead for the backup's last edit.

Alpha's clock is an hour ahead for one post, and is put right before the backup. The backup is
restored, Mallory is removed, and it is restored again over intact data. Mallory must stay out.
The control has no wrong clock. It needs libfaketime.
"""

from access import back_up, reads_new_text, remove, restore
from preloaded import wrong_clock
from rig import Rig, main


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    alpha.add("alice")
    alpha.add("mallory")
    pad = alpha.create("alice", "pad", "mallory@alpha.test")
    alpha.stop()
    with wrong_clock("+1h"):
        alpha.start()
    alpha.post("alice", pad, "ahead")
    alpha.stop()
    alpha.start()
    file = back_up(alpha)
    restore(alpha, file)
    remove(alpha, "alice", pad, "mallory")
    restore(alpha, file)
    if reads_new_text(alpha, "alice", pad, "mallory"):
        return "Mallory, who was removed, reads new text"
    return None


if __name__ == "__main__":
    main(story)
