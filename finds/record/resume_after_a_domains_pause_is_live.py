#!/usr/bin/env python3
"""A socket that resumes just after its domain's pause is `LIVE`, on the host's word from before.

Beta's nodes are paused for 16 s, while its link fails and Ann posts. A new leader's grace counts
from its election, however old the host's last word is (C6, L6). With --control the link fails, but
no node is paused.
"""

import signal
import time

import rig

ANN, BOB, BETA = "ann@alpha.test", "bob@beta.test", "beta.test"
SECONDS = 16


def scenario(fed: rig.Federation, control: bool) -> str | None:
    name, nodes = fed.create(ANN, f"news{time.monotonic_ns()}", BOB), fed.by_role(BETA)
    known = bytes.fromhex(fed.must(BOB, "GET", rig.C + name)["hash"])
    rig.until("it is live", lambda: fed.must(BOB, "GET", rig.C + name)["copy"]["state"] == "live")
    time.sleep(1)
    for node in [] if control else nodes:
        node.send(signal.SIGSTOP)
    fed.link_down(BETA)
    fed.must(ANN, "POST", rig.C + name + "/messages", {"text": "news"})
    time.sleep(SECONDS)
    for node in nodes:
        node.send(signal.SIGCONT)
    time.sleep(0.5)
    fed.await_serving(BETA)
    editor = rig.Socket(nodes[1].port, fed.tokens[BOB])
    editor.send(rig.field(2, rig.field(1, name) + rig.field(2, 1) + rig.field(3, known)))
    if editor.expect("resumed", 20) is None:
        raise rig.SetupError("it was not resumed")
    start = time.monotonic()
    editor.expect("status", 20)
    late = time.monotonic() - start
    fed.link_up(BETA)
    return f"it stayed LIVE for {late:.1f} s, though the link was down" if late > 1 else None


rig.run(scenario, domains=2)
