"""After a second restore, a lost change that is sent again undoes the removal that followed it.

Mallory reads in the backup. Alice's program makes her an editor, and then she is removed. The
domain is restored twice from that backup, and the program repeats its call under the same key, as
it must if it had no answer. Mallory must stay out. The control restores once.
"""

from access import back_up, give, reads_new_text, remove, restore, roles
from rig import CONTROL, Rig, main, need


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    for name in ["alice", "mallory"]:
        alpha.add(name)
    pad = alpha.create("alice", "pad")
    give(alpha, "alice", pad, "mallory", "reader")
    file = back_up(alpha)
    path = f"/conversations/{pad}/participants/mallory@alpha.test"
    need(alpha.api("alice", "PUT", path, {"role": "editor"}, "key")[0] == 200, "no promotion")
    remove(alpha, "alice", pad, "mallory")
    for _ in range(1 if CONTROL else 2):
        restore(alpha, file)
    need("mallory" not in roles(alpha, "alice", pad), "the removal was not repeated")

    print("the repeat:", alpha.api("alice", "PUT", path, {"role": "editor"}, "key"))
    reads = reads_new_text(alpha, "alice", pad, "mallory")
    return "someone who was removed takes part again, and reads new text" if reads else None


if __name__ == "__main__":
    main(story)
