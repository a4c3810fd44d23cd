"""After leaving is held, an `Open` gets a snapshot while the follower catches up.

Each must be answered with `Closed`, as it was during the outage. A backlog widens the race.
With --control the link stays down until the opens have ended.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import links
from rig import CONTROL, Node, Rig, each, main, need
from sockets import Socket, Writer

ANN, BOB, CAT = "ann@alpha.test", "bob@beta.test", "cat@beta.test"
BACKLOG = 4000


def gets_snapshot(node: Node, token: str, pad: str) -> bool:
    socket, deadline = Socket(node, token), time.monotonic() + 7
    with socket.link:
        while time.monotonic() < deadline:
            socket.heard.clear()
            socket.send({"open": {"conversation": pad}})
            need(socket.expect("closed", 30), "an open was not closed")
            if socket.all("snapshot"):
                return True
            time.sleep(0.01)
    return False


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 3), rig.domain("beta.test", 3)
    rig.federate()
    alpha.add("ann")
    each(beta.add, ("bob", "cat"))
    for outage in range(3):
        pads = [alpha.create("ann", f"c{outage}{i}", BOB, CAT) for i in range(6)]
        for pad in pads:
            beta.save("bob", "GET", f"/conversations/{pad}")
        links.cut(rig, alpha)
        for pad in pads:
            path = f"/conversations/{pad}/participants/{BOB}?wait=0"
            need(beta.api("bob", "DELETE", path, key="leave")[0] == 202, "leaving was not held")
            socket, writer = Socket(alpha.nodes[0], alpha.tokens["ann"]), Writer(ANN, pad)
            socket.send(*(writer.post("y") for _ in range(BACKLOG)))
            need(socket.expect("saved", 60, BACKLOG), "the backlog was not saved")
        with ThreadPoolExecutor(len(pads) * len(beta.nodes)) as pool:
            opens = [pool.submit(gets_snapshot, node, beta.tokens["bob"], pad)
                     for pad in pads for node in beta.nodes]
            if not CONTROL:
                links.mend(rig, alpha)
        links.mend(rig, alpha)
        if count := sum(one.result() for one in opens):
            return f"{count} of {len(opens)} sockets got a snapshot after leaving was held"
    return None


main(story)
