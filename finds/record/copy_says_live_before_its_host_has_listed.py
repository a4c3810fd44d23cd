#!/usr/bin/env python3
"""After an outage, copies are called `live` before the host has listed what they missed.

The listing's first page is paced, so it waits behind pastes that the host's domain has held. The
answer to a read from the outage overtakes it with a `through`, which the follower takes for a whole
listing (C6, L6, H9, H16). With --control nothing is pasted.
"""

import base64
import os
import time

import rig

ANN, BOB, ALPHA, BETA = "ann@alpha.test", "bob@beta.test", "alpha.test", "beta.test"
PASTES, ROUNDS = 8, 3
STATES = "live catching_up host_unreachable stopped".split()


def shown(editor: rig.Socket) -> list[tuple[str, int]]:
    """Each state that the editor was told, with the version that it had then."""
    editor.expect("goodbye", 0.02)
    version, states = 0, []
    for kind, body in editor.heard:
        if kind in ("snapshot", "update"):
            version = body[2]
        elif kind == "status":
            states.append((STATES[body.get(2, 0)], version))
    return states


def outage(fed: rig.Federation, number: int, pastes: int) -> str | None:
    node, lost = fed.nodes[BETA][0], ("host_unreachable", 1)
    news, other = fed.create(ANN, f"news{number}", BOB), fed.create(ANN, f"other{number}", BOB)
    notes = rig.C + fed.create(BOB, f"notes{number}", ANN)
    fed.must(ANN, "GET", notes)
    editor = rig.Socket(node.port, fed.tokens[BOB])
    editor.send(rig.field(2, rig.field(1, news)))
    if editor.expect("snapshot", 20) is None:
        raise rig.SetupError("no snapshot")
    fed.link_down(BETA)
    saved = fed.must(ANN, "POST", rig.C + news + "/messages", {"text": "news"})["version"]
    since = time.monotonic()
    for _ in range(pastes):
        paste = {"text": base64.b64encode(os.urandom(180_000)).decode()}
        fed.call(ANN, fed.nodes[ALPHA][0], "POST", notes + "/messages?wait=0", paste)
    fed.call(BOB, node, "GET", rig.C + other)
    rig.until("Bob is told", lambda: shown(editor)[-1:] == [lost])
    time.sleep(max(0, since + 16 - time.monotonic()))
    fed.link_up(BETA)
    reads = []

    def has_caught_up() -> bool:
        answer = fed.must(BOB, "GET", rig.C + news)
        reads.append((answer["copy"]["state"], answer["version"]))
        return shown(editor)[-1] == ("live", saved)

    rig.until("beta catches up", has_caught_up)
    told = shown(editor)
    told = told[told.index(lost) :]
    if ("live", 1) not in told + reads:
        return None
    return (
        f"version {saved} was saved over 16 s before. {reads.count(('live', 1))} reads said `live`"
        f" at version 1, and the socket was told {told}"
    )


def scenario(fed: rig.Federation, control: bool) -> str | None:
    found = (outage(fed, number, 0 if control else PASTES) for number in range(ROUNDS))
    return next(filter(None, found), None)


rig.run(scenario, domains=2)
