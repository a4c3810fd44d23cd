#!/usr/bin/env python3
"""At a follower that has stopped a fork, an `Open` by someone not in its copy is never answered.

Alpha is restored while beta is away, and its operator ends the recovery. Ann then invites Cat, at
beta. The link heals, and beta stops the conversation as forked. Cat opens it. An `Open` is answered
by `Snapshot`, `Resumed` or `Closed` (L2, L4). With --control the backup is taken after the last
post, so nothing is lost and nothing forks.
"""

import rig

ANN, BOB, CAT = "ann@alpha.test", "bob@beta.test", "cat@beta.test"
ALPHA, BETA = "alpha.test", "beta.test"
PATIENCE = 20


def scenario(fed: rig.Federation, control: bool) -> str | None:
    conversation = fed.create(ANN, "c", BOB)
    path, backup = rig.C + conversation, str(fed.folder / "backup")
    if not control:
        fed.command(ALPHA, 0, "backup", backup)
    fed.must(BOB, "POST", path + "/messages", {"text": "one"})
    if control:
        fed.command(ALPHA, 0, "backup", backup)
    fed.link_down(BETA)
    fed.restore(ALPHA, backup)
    fed.command(ALPHA, 0, "end-recovery", "--yes")
    fed.must(ANN, "PUT", f"{path}/participants/{CAT}", {"role": "editor"})
    fed.link_up(BETA)

    def settled() -> bool:
        copy = fed.must(BOB, "GET", path)
        return int(copy["version"]) == 3 if control else "two different" in str(copy["copy"])

    rig.until("beta has heard from alpha", settled)
    socket = rig.Socket(fed.nodes[BETA][0].port, fed.tokens[CAT])
    socket.send(rig.field(2, rig.field(1, conversation)))
    if rig.within(PATIENCE, lambda: socket.expect("snapshot", 0) or socket.expect("closed", 0)):
        return None
    return f"{PATIENCE} s after her Open, with the host in reach, Cat has only {socket.heard[1:]}"


rig.run(scenario, domains=2)
