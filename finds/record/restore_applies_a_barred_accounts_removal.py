#!/usr/bin/env python3
"""A restore applies a removal that was refused, since its author was newer than its invitation.

A restore loses an owner's account, and the operator adds it again. It tries to remove cat, over a
socket, and is refused. The nodes are killed and restored again. With --control it does not try.
"""

import hashlib
import signal

import lost
import rig
from rig import field

CAT = "cat@alpha.test"


def scenario(fed: rig.Federation, control: bool) -> str | None:
    [pad] = lost.lose_account(fed, ["pad"])
    if not control:
        socket = rig.Socket(fed.nodes["alpha.test"][0].port, fed.tokens[lost.NEW])
        base = hashlib.sha256(b"lattice-conversation-1:" + pad.encode()).digest()
        delta = field(1, lost.NEW) + field(2, 7) + field(3, 1) + field(5, base)
        socket.send(field(4, field(1, pad) + field(2, delta + field(7, field(5, CAT)))))
        socket.expect("refused", 3)
        print(socket.heard[1:])
    fed.must(CAT, "GET", rig.C + pad)
    lost.restore(fed, signal.SIGKILL)
    fed.must(lost.ANN, "POST", f"{rig.C}{pad}/messages", {"text": "last"})
    people = [one["address"] for one in fed.must(lost.ANN, "GET", rig.C + pad)["participants"]]
    return None if CAT in people else f"the refused removal was applied, which leaves {people}"


rig.run(scenario, domains=2)
