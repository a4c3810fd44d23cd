#!/usr/bin/env python3
"""After leaving is held, an `Open` gets a snapshot while the follower catches up.

Each must be answered with `Closed`, as it was during the outage. A backlog widens the race.
With --control the link stays down until the opens have ended.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import rig

ANN, BOB, CAT = "ann@alpha.test", "bob@beta.test", "cat@beta.test"
BACKLOG = 4000


def gets_snapshot(port: int, token: str, conversation: str) -> bool:
    socket, deadline = rig.Socket(port, token), time.monotonic() + 7
    with socket.link:
        while time.monotonic() < deadline:
            socket.heard.clear()
            socket.send(rig.field(2, rig.field(1, conversation)))
            if socket.expect("closed", 30) is None:
                raise rig.SetupError("an open was not closed")
            if any(kind == "snapshot" for kind, _ in socket.heard):
                return True
            time.sleep(0.01)
    return False


def scenario(fed: rig.Federation, control: bool) -> str | None:
    nodes = fed.nodes["beta.test"]
    for outage in range(3):
        conversations = [fed.create(ANN, f"c{outage}{i}", BOB, CAT) for i in range(6)]
        for conversation in conversations:
            fed.must(BOB, "GET", rig.C + conversation)
        fed.link_down("alpha.test")
        for conversation in conversations:
            path = f"{rig.C}{conversation}/participants/{BOB}?wait=0"
            if fed.call(BOB, nodes[0], "DELETE", path, key="leave")[0] != 202:
                raise rig.SetupError("leaving was not held")
            socket = rig.Socket(fed.nodes["alpha.test"][0].port, fed.tokens[ANN])
            writer = rig.Writer(ANN, conversation)
            socket.send(*(writer.post("y") for _ in range(BACKLOG)))
            if socket.expect("saved", 60, BACKLOG) is None:
                raise rig.SetupError("the backlog was not saved")
        with ThreadPoolExecutor(len(conversations) * len(nodes)) as pool:
            opens = [
                pool.submit(gets_snapshot, node.port, fed.tokens[BOB], conversation)
                for conversation in conversations
                for node in nodes
            ]
            if not control:
                fed.link_up("alpha.test")
        fed.link_up("alpha.test")
        if count := sum(one.result() for one in opens):
            return f"{count} of {len(opens)} sockets got a snapshot after leaving was held"
    return None


rig.run(scenario, domains=2)
