"""A node that was paused refuses the delta of a participant, by a bar that has since been lifted.

A restore loses an account, and the operator adds it again. One node is paused while the owner
invites it again. Once that is saved, the account sends a delta over its socket to that node.
With --control no node is paused.
"""

import contextlib
import signal
import time

from access import lose_account
from rig import CONTROL, HarnessError, Rig, main, until
from sockets import Socket, Writer

NIA = "nia@alpha.test"


def story(rig: Rig) -> str | None:
    alpha, pads = lose_account(rig, [f"pad{i}" for i in range(6)])
    refused = 0
    for i, pad in enumerate(pads):
        slow, other = alpha.nodes[i % 3], alpha.nodes[(i + 1) % 3]
        until("alpha serves", alpha.serves)
        socket = Socket(slow, alpha.tokens["nia"])
        if not CONTROL:
            slow.send(signal.SIGSTOP)
        path = f"/conversations/{pad}/participants/{NIA}"
        alpha.save("ann", "PUT", path, {"role": "owner"}, other)
        socket.send(Writer(NIA, pad).post("hello"))
        time.sleep(0.2)
        slow.send(signal.SIGCONT)
        with contextlib.suppress(HarnessError):  # The node may send its clients elsewhere.
            socket.expect("saved", 3)
        print(socket.heard[1:])
        refused += bool(socket.all("refused"))
    return f"{refused} of 6 deltas of a participant were refused" if refused else None


main(story)
