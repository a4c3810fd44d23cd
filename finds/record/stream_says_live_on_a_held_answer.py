#!/usr/bin/env python3
"""An answer that the relay held through an outage has a copy called `live` too soon.

Bob keeps asking for a message that is not there, so an answer of the host's is on its way when the
relay begins to hold alpha's frames. Ann then posts. When the link heals, a socket is told `live`
before her post has come (C6, L6, H16). It is a race. With --control Bob asks nothing.
"""

import struct
import threading
import time

import rig

ANN, BOB, ALPHA, BETA = "ann@alpha.test", "bob@beta.test", "alpha.test", "beta.test"
OUTAGE_SECONDS, ROUNDS = 6, 8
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
    fed.control(rig.field(1, domains + rig.field(2, b"\x7f") + b"\x49" + struct.pack("<d", 1000)))

    def ask(name: str, done: threading.Event) -> None:
        while not done.is_set():
            fed.call(BOB, fed.nodes[BETA][0], "GET", rig.C + name + "/messages/1")

    for attempt in range(ROUNDS):
        name, done = fed.create(ANN, f"open{attempt}", BOB), threading.Event()
        editors = [rig.Socket(node.port, fed.tokens[BOB]) for node in fed.nodes[BETA]]
        for editor in editors:
            editor.send(rig.field(2, rig.field(1, name)))
            if editor.expect("snapshot", 20) is None:
                raise rig.SetupError("no snapshot")
        for _ in range(0 if control else 3):
            threading.Thread(target=ask, args=(name, done)).start()
        time.sleep(1)
        fed.control(rig.field(2, rig.field(1, ALPHA) + rig.field(2, 1)))
        done.set()
        time.sleep(1)
        saved = fed.must(ANN, "POST", rig.C + name + "/messages", {"text": "news"})["version"]
        time.sleep(OUTAGE_SECONDS)
        lost = ("host_unreachable", 1)
        rig.until("Bob is told", lambda: all(shown(one)[-1:] == [lost] for one in editors))
        fed.link_up(ALPHA)
        rig.within(10, lambda: all(shown(one)[-1] == ("live", saved) for one in editors))
        told = [states[states.index(lost) :] for states in map(shown, editors)]
        print(attempt, told, flush=True)
        wrong = [states for states in told if any(s == "live" and v < saved for s, v in states)]
        if wrong:
            return f"{len(wrong)} of 3 sockets were told `live` without version {saved}: {wrong[0]}"
    return None


rig.run(scenario, domains=2)
