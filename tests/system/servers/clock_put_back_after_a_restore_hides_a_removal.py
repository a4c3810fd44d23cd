"""A second restore undoes a removal, if the clock was put back after the first.

Alpha's clock is an hour ahead for a post, a backup, its restore and a second backup, and is then
put right. Mallory is removed, and the first backup is restored over intact data. Oscar is removed
between two restores of the second. Both must stay out. The control has no wrong clock. It needs
libfaketime.
"""

from access import back_up, reads_new_text, remove, restore
from preloaded import wrong_clock
from rig import Rig, main


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    for name in ("alice", "mallory", "oscar"):
        alpha.add(name)
    pad = alpha.create("alice", "pad", "mallory@alpha.test", "oscar@alpha.test")
    with wrong_clock("+1h"):
        alpha.stop()
        alpha.start()
        alpha.post("alice", pad, "ahead")
        first = back_up(alpha, "first")
        restore(alpha, first)
        second = back_up(alpha, "second")
    alpha.stop()
    alpha.start()
    readers = []
    for name, file in (("mallory", first), ("oscar", second)):
        if file == second:
            restore(alpha, file)
        remove(alpha, "alice", pad, name)
        restore(alpha, file)
        if reads_new_text(alpha, "alice", pad, name):
            readers.append(name)
    return f"{readers} were removed, and read new text" if readers else None


if __name__ == "__main__":
    main(story)
