#!/usr/bin/env python3
"""`live` rests on the host's word, and the first read of an unwatched copy asks for it.

The servers are 300 ms apart. Ann posts twice, and her host gathers the second post because nobody
watches. Later than it would have taken to arrive, Bob's socket resumes the conversation, and he
reads it over HTTP. The read must have the post, or not say `live`. With --control there is no
resume.
"""

import math
import struct
import time

import rig
from rig import field

ANN, BOB = "ann@alpha.test", "bob@beta.test"
DELAY_MS, ROUNDS = 300, 6


def slow_down(fed: rig.Federation) -> None:
    domains = field(1, "alpha.test") + field(1, "beta.test")
    unlimited = rig.varint(9 << 3 | 1) + struct.pack("<d", math.inf)
    fed.control(field(1, domains + field(2, DELAY_MS) + unlimited))


def resumption(fed: rig.Federation, conversation: str) -> bytes:
    """An `Open` from the host's present version, learnt without Bob's server watching."""
    socket = rig.Socket(fed.nodes["alpha.test"][0].port, fed.tokens[ANN])
    socket.send(field(2, field(1, conversation)))
    snapshot = socket.expect("snapshot", 20)
    if snapshot is None:
        raise rig.SetupError("no snapshot")
    socket.link.close()
    return field(2, field(1, conversation) + field(2, snapshot[2]) + field(3, snapshot[3]))


def scenario(fed: rig.Federation, control: bool) -> str | None:
    conversations = [fed.create(ANN, f"c{i}", BOB) for i in range(ROUNDS)]
    resumptions = [resumption(fed, conversation) for conversation in conversations]
    fed.must(BOB, "GET", rig.C + fed.create(ANN, "last", BOB))
    slow_down(fed)
    time.sleep(5)
    node = fed.nodes["beta.test"][0]
    socket = rig.Socket(node.port, fed.tokens[BOB])
    stale = []
    for count, (conversation, resume) in enumerate(zip(conversations, resumptions), 1):
        path = rig.C + conversation
        for text in "one", "two":
            saved = fed.must(ANN, "POST", path + "/messages", {"text": text})["version"]
        time.sleep(2 * DELAY_MS / 1000)
        if not control:
            socket.send(resume)
            if socket.expect("resumed", 20, count) is None:
                raise rig.SetupError(f"no Resumed in {socket.heard}")
        status, read = fed.call(BOB, node, "GET", path)
        if status != 200:
            raise rig.SetupError(f"the read answered {status} {read}")
        if read["copy"]["state"] == "live" and read["version"] < saved:
            stale.append(f"{read['version']} of {saved}")
        time.sleep(2)
    return f"{len(stale)} of {ROUNDS} reads said live at version {stale}" if stale else None


rig.run(scenario, domains=2)
