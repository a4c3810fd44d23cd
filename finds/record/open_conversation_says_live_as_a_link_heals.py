#!/usr/bin/env python3
"""When a link heals, an open conversation is called `live` before anything that it missed has come.

A node tells its viewers as soon as it hears that the host answers, and only then asks its leader
how far each copy is behind. So a socket or stream goes from `host_unreachable` to `live`, and then
to `catching_up` (C6, L6, H16). The link carries 2 Mbit/s, so that catching up takes a few seconds.
With --control nothing is posted during the outage.
"""

import base64
import os
import struct
import time

import rig

ANN, BOB, BETA = "ann@alpha.test", "bob@beta.test", "beta.test"
OUTAGE_SECONDS, MBIT, POSTS, ROUNDS = 20, 2.0, 8, 2
STATES = "live catching_up host_unreachable stopped".split()


def shown(editor: rig.Socket) -> list[tuple[str, int]]:
    """Each state that the editor was told, with the version that it had then."""
    editor.expect("goodbye", 0.1)
    version, states = 0, []
    for kind, body in editor.heard:
        if kind in ("snapshot", "update"):
            version = body[2]
        elif kind == "status":
            states.append((STATES[body.get(2, 0)], version))
    return states


def scenario(fed: rig.Federation, control: bool) -> str | None:
    domains = b"".join(rig.field(1, domain) for domain in fed.nodes)
    fed.control(rig.field(1, domains + rig.field(2, b"\x14") + b"\x49" + struct.pack("<d", MBIT)))
    for attempt in range(ROUNDS):
        name, saved = fed.create(ANN, f"open{attempt}", BOB), 1
        editors = [rig.Socket(node.port, fed.tokens[BOB]) for node in fed.nodes[BETA]]
        for editor in editors:
            editor.send(rig.field(2, rig.field(1, name)))
            if editor.expect("snapshot", 20) is None:
                raise rig.SetupError("no snapshot")
        fed.link_down(BETA)
        for _ in range(0 if control else POSTS):
            text = base64.b64encode(os.urandom(100_000)).decode()
            saved = fed.must(ANN, "POST", rig.C + name + "/messages", {"text": text})["version"]
        time.sleep(OUTAGE_SECONDS)
        lost = ("host_unreachable", 1)
        rig.until("Bob is told", lambda: all(shown(one)[-1:] == [lost] for one in editors))
        fed.link_up(BETA)
        rig.within(40, lambda: all(shown(one)[-1] == ("live", saved) for one in editors))
        told = [states[states.index(lost) :] for states in map(shown, editors)]
        wrong = [states for states in told if any(s == "live" and v < saved for s, v in states)]
        if wrong:
            return (
                f"{len(wrong)} of 3 sockets were told `live` without version {saved}, saved over"
                f" {OUTAGE_SECONDS} s before. One's states, each with its version: {wrong[0]}"
            )
    return None


rig.run(scenario, domains=2)
