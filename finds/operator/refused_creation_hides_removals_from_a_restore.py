"""A creation that was refused for an unknown account makes a restore forget every later removal.

Alice creates a conversation with carol, who has no account yet, and is refused. The operator adds
carol, and alice creates it again. After a backup she removes mallory. The nodes lose power, and
are restored with all old data intact. Mallory must stay out. The control leaves out the refusal.
"""

import signal

from access import back_up, reads_new_text, remove, restore, roles
from rig import CONTROL, Rig, each, main, need


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    for name in ["alice", "mallory"]:
        alpha.add(name)
    people = ["carol@alpha.test", "mallory@alpha.test"]
    if not CONTROL:
        listed = [{"address": address, "role": "editor"} for address in people]
        body = {"name": "pad", "text": "first", "participants": listed}
        answer = alpha.api("alice", "POST", "/conversations", body, "key")
        need("unknown_account" in str(answer), f"the creation got {answer}")
    alpha.add("carol")
    pad = alpha.create("alice", "pad", *people)
    file = back_up(alpha)
    remove(alpha, "alice", pad, "mallory")
    each(lambda node: node.stop(signal.SIGKILL), alpha.nodes)
    restore(alpha, file)

    print("after the restore:", roles(alpha, "alice", pad))
    reads = reads_new_text(alpha, "alice", pad, "mallory")
    return "someone who was removed takes part again, and reads new text" if reads else None


if __name__ == "__main__":
    main(story)
