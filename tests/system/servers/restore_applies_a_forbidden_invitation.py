"""A restore repeats a refused invitation after its author's later promotion, so it takes effect.

In the last seconds before an orderly stop, Alice removes Dave, the reader Bob is refused when he
invites Eve, and Alice makes Bob an editor. Another conversation has an edit meanwhile, so that the
store has this one's history, and the log still has the refused order. In the control it has none.
"""

import time

from access import back_up, give, reads_new_text, remove, restore, roles
from rig import CONTROL, Rig, main, need

FLUSH_SECONDS = 10


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    for name in "alice", "bob", "dave", "eve":
        alpha.add(name)
    pad, other = alpha.create("alice", "pad", "dave@alpha.test"), alpha.create("alice", "other")
    give(alpha, "alice", pad, "bob", "reader")
    file = back_up(alpha)
    time.sleep(FLUSH_SECONDS + 2)

    remove(alpha, "alice", pad, "dave")
    time.sleep(FLUSH_SECONDS - 3)
    if not CONTROL:
        alpha.post("alice", other, "elsewhere")
    code, answer = alpha.api("bob", "PUT", f"/conversations/{pad}/participants/eve@alpha.test",
                             {"role": "editor"})
    need(code == 403, f"Bob's invitation got {code} {answer}")
    give(alpha, "alice", pad, "bob", "editor")
    time.sleep(5)
    restore(alpha, file)
    if reads_new_text(alpha, "alice", pad, "eve"):
        return f"Eve, whose invitation was refused, reads new text: {roles(alpha, 'alice', pad)}"
    return None


if __name__ == "__main__":
    main(story)
