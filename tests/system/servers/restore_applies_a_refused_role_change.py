"""A restore applies a role change that the host had refused, and so undoes a removal.

After the backup, Ann removes Cat. Bob's editor, on an older list, makes Cat a reader, and is
refused with `removed`. A minute of posts later the power fails, and the domain is restored.
With --control Bob changes nothing.
"""

import signal
import time

from access import back_up, reads_new_text, remove, restore
from rig import CONTROL, Rig, each, main, need
from sockets import Socket, Writer

BOB, CAT = "bob@alpha.test", "cat@alpha.test"


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    each(alpha.add, ("ann", "bob", "cat"))
    pad = alpha.create("ann", "pad", BOB, CAT)
    backup = back_up(alpha)
    socket = Socket(alpha.nodes[0], alpha.tokens["bob"])
    socket.send({"open": {"conversation": pad}})
    snapshot = socket.expect("snapshot", 20)
    need(snapshot, "no snapshot")

    remove(alpha, "ann", pad, "cat")
    if not CONTROL:
        change = {"set_participant": {"address": CAT, "role": "READER"}}
        socket.send(Writer(BOB, pad, snapshot).submit({"set_attribute": {"key": "role-change"}},
                                                      change))
        refused = socket.expect("refused", 20)
        need(refused and refused["code"] == "removed", f"not refused: {socket.heard}")
    socket.link.close()
    for second in range(60):
        alpha.post("ann", pad, f"secret {second}")
        time.sleep(1)
    need(alpha.texts("cat", pad) == 404, "Cat was not removed")

    restore(alpha, backup, signal.SIGKILL)
    return "Cat was removed, but reads on" if reads_new_text(alpha, "ann", pad, "cat") else None


main(story)
