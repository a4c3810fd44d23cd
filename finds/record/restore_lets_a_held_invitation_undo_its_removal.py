#!/usr/bin/env python3
"""After a restore, a partner's held invitation is ordered behind the removal that followed it.

Bob invites Cat to Ann's conversation. The host saves that, but Bob's domain loses its link before
the answer arrives. Ann removes Cat. The host is restored, and the link returns.
With --control the answer arrives before the link fails.
"""

import math
import signal
import struct
import time

import rig
from rig import field

ALPHA, BETA = "alpha.test", "beta.test"
ANN, BOB, CAT = "ann@alpha.test", "bob@beta.test", "cat@alpha.test"


def delay(fed: rig.Federation, millis: int) -> None:
    unlimited = rig.varint(9 << 3 | 1) + struct.pack("<d", math.inf)
    fed.control(field(1, field(1, ALPHA) + field(1, BETA) + field(2, millis) + unlimited))


def scenario(fed: rig.Federation, control: bool) -> str | None:
    nodes = fed.nodes[ALPHA]
    path, backup = rig.C + fed.create(ANN, "pad", BOB), str(fed.folder / "backup")
    fed.must(BOB, "GET", path)
    fed.command(ALPHA, 0, "backup", backup)
    delay(fed, 300)
    time.sleep(2)
    fed.call(BOB, fed.nodes[BETA][0], "PUT", f"{path}/participants/{CAT}?wait=0",
             {"role": "editor"}, "invite")
    rig.until("Cat is in", lambda: fed.call(CAT, nodes[0], "GET", path)[0] == 200)
    if control:
        time.sleep(3)
    fed.link_down(BETA)
    fed.must(ANN, "DELETE", f"{path}/participants/{CAT}")

    for node in nodes:
        node.kill(signal.SIGTERM)
    for i in range(len(nodes)):
        fed.command(ALPHA, i, "restore", backup, "--keep-tokens")
    for node in nodes:
        node.start()
    fed.await_serving(ALPHA)
    fed.link_up(BETA)
    fed.must(BOB, "POST", path + "/messages", {"text": "back"})
    fed.must(ANN, "POST", path + "/messages", {"text": "news"})
    status, read = fed.call(CAT, nodes[0], "GET", path)
    if status == 200:
        return f"Cat was removed, but reads {[one['text'] for one in read['messages']]}"
    return None


rig.run(scenario, domains=2)
