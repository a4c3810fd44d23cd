#!/usr/bin/env python3
"""Deltas that follow a refused one are answered `Refused`, but their text is not kept.

Bob has been removed, and types on. His first delta is refused. Before he has read that answer the
leader is paused for an election, and four more of his deltas reach his node. They are answered
`Refused`, so /v1/refused must have their text (C8). With --control the leader is not paused.
"""

import signal
import time

import rig

ANN, BOB = "ann@alpha.test", "bob@alpha.test"


def scenario(fed: rig.Federation, control: bool) -> str | None:
    conversation = fed.create(ANN, "c", BOB)
    leader, node, third = fed.by_role("alpha.test")
    socket, writer = rig.Socket(node.port, fed.tokens[BOB]), rig.Writer(BOB, conversation)
    socket.send(writer.post("saved"))
    if socket.expect("saved", 20) is None:
        raise rig.SetupError("Bob's first delta was not saved")
    fed.must(ANN, "DELETE", rig.C + conversation + "/participants/" + BOB)

    def kept() -> str:
        return " ".join(one["text"] for one in fed.must(BOB, "GET", "/v1/refused")["refused"])

    socket.send(writer.post("one"))
    rig.until("the first refusal is kept", lambda: "one" in kept())
    if not control:
        leader.send(signal.SIGSTOP)
        time.sleep(0.05)
    later = ["two", "three", "four", "five"]
    socket.send(*(writer.post(word) for word in later))
    if socket.expect("refused", 20, count=2) is None:
        raise rig.SetupError(f"the later deltas were not refused: {socket.heard}")
    if not control:
        rig.until("another node leads", lambda: any(fed.leads(n) for n in (node, third)))
        leader.send(signal.SIGCONT)
    fed.await_serving("alpha.test")
    if rig.within(10, lambda: all(word in kept() for word in later)):
        return None
    return f"one, {', '.join(later)} were refused, and the server keeps only {kept()!r}"


rig.run(scenario, domains=1)
