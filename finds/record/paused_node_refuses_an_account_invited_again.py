#!/usr/bin/env python3
"""A node that was paused refuses the delta of a participant, by a bar that has since been lifted.

A restore loses an account, and the operator adds it again. One node is paused while the owner
invites it again. Once that is saved, the account sends a delta over its socket to that node.
With --control no node is paused.
"""

import signal
import time

import lost
import rig


def scenario(fed: rig.Federation, control: bool) -> str | None:
    conversations = lost.lose_account(fed, [f"pad{i}" for i in range(6)])
    nodes, refused = fed.nodes["alpha.test"], 0
    for i, conversation in enumerate(conversations):
        slow, other = nodes[i % 3], nodes[(i + 1) % 3]
        fed.await_serving("alpha.test")
        socket = rig.Socket(slow.port, fed.tokens[lost.NEW])
        if not control:
            slow.send(signal.SIGSTOP)
        path = f"{rig.C}{conversation}/participants/{lost.NEW}"
        rig.until(
            "it is invited",
            lambda: fed.call(lost.ANN, other, "PUT", path, {"role": "owner"}, "again")[0] == 200,
        )
        socket.send(rig.Writer(lost.NEW, conversation).post("hello"))
        time.sleep(0.2)
        slow.send(signal.SIGCONT)
        try:
            socket.expect("saved", 3)
        except rig.SetupError:
            pass  # The node may send its clients elsewhere.
        print(socket.heard[1:])
        refused += any(kind == "refused" for kind, _ in socket.heard)
    return f"{refused} of 6 deltas of a participant were refused" if refused else None


rig.run(scenario, domains=2)
