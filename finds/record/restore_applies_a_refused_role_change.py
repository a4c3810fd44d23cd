#!/usr/bin/env python3
"""A restore applies a role change that the host had refused, and so undoes a removal.

After the backup, Ann removes Cat. Bob's editor, on an older list, makes Cat a reader, and is
refused with `removed`. A minute of posts later the power fails, and the domain is restored.
With --control Bob changes nothing. With --term the nodes stop in good order, with no minute.
"""

import signal
import sys
import time

import rig
from rig import field

ALPHA = "alpha.test"
ANN, BOB, CAT = (f"{user}@{ALPHA}" for user in rig.USERS)
READER = 1


def scenario(fed: rig.Federation, control: bool) -> str | None:
    nodes, orderly = fed.nodes[ALPHA], "--term" in sys.argv
    conversation = fed.create(ANN, "pad", BOB, CAT)
    path, backup = rig.C + conversation, str(fed.folder / "backup")
    fed.command(ALPHA, 0, "backup", backup)
    socket = rig.Socket(nodes[0].port, fed.tokens[BOB])
    socket.send(field(2, field(1, conversation)))
    snapshot = socket.expect("snapshot", 20)
    if snapshot is None:
        raise rig.SetupError("no snapshot")

    fed.must(ANN, "DELETE", f"{path}/participants/{CAT}")
    if not control:
        delta = field(1, BOB) + field(2, 7) + field(3, 1) + field(4, snapshot[2])
        delta += field(5, snapshot[3]) + field(7, field(6, field(1, "role-change")))
        delta += field(7, field(4, field(1, CAT) + field(2, READER)))
        socket.send(field(4, field(1, conversation) + field(2, delta)))
        refused = socket.expect("refused", 20)
        if refused is None or refused[4] != b"removed":
            raise rig.SetupError(f"not refused: {socket.heard}")
    socket.link.close()
    for second in range(0 if orderly else 60):
        fed.must(ANN, "POST", path + "/messages", {"text": f"secret {second}"})
        time.sleep(1)
    if fed.call(CAT, nodes[0], "GET", path)[0] != 404:
        raise rig.SetupError("Cat was not removed")

    for node in nodes:
        node.kill(signal.SIGTERM if orderly else signal.SIGKILL)
    for i in range(len(nodes)):
        fed.command(ALPHA, i, "restore", backup, "--keep-tokens")
    for node in nodes:
        node.start()
    fed.await_serving(ALPHA)
    fed.must(ANN, "POST", path + "/messages", {"text": "news"})
    status, read = fed.call(CAT, nodes[0], "GET", path)
    if status == 200:
        return f"Cat was removed, but reads {[one['text'] for one in read['messages']]}"
    return None


rig.run(scenario, domains=1)
