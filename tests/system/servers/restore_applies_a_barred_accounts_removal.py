"""A restore applies a removal that was refused, since its author was newer than its invitation.

A restore loses an owner's account, and the operator adds it again. It tries to remove cat, over a
socket, and is refused. The nodes are killed and restored again. With --control it does not try.
"""

import signal

from access import lose_account, restore, roles
from rig import CONTROL, Rig, main, need
from sockets import Socket, Writer


def story(rig: Rig) -> str | None:
    alpha, [pad] = lose_account(rig, ["pad"])
    if not CONTROL:
        socket = Socket(alpha.nodes[0], alpha.tokens["nia"])
        socket.send(Writer("nia@alpha.test", pad).submit({"remove_participant": "cat@alpha.test"}))
        need(socket.expect("refused", 20), f"not refused: {socket.heard}")
    alpha.save("cat", "GET", f"/conversations/{pad}")
    restore(alpha, alpha.folder / "backup", signal.SIGKILL)
    alpha.post("ann", pad, "last")
    people = roles(alpha, "ann", pad)
    return None if "cat" in people else f"the refused removal was applied, which leaves {people}"


main(story)
