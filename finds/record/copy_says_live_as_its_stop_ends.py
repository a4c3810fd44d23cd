#!/usr/bin/env python3
"""A copy whose stop ends is called `live` before what it missed has come.

Beta removes gamma's root, so Cat's post stops its copy. Ann posts on. Beta adds the root again, and
the first good segment ends the stop. Sockets and reads then say `live`, though the leader knows
that the host has more (C6, H9, L6). The link carries 1 Mbit/s. With --control beta is cut off.
"""

import base64
import os
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import rig

ANN, BOB, CAT, BETA = "ann@alpha.test", "bob@beta.test", "cat@gamma.test", "beta.test"
QUIET_SECONDS, MBIT, POSTS = 5, 1.0, 28
STATES = "live catching_up host_unreachable stopped".split()


def shown(editor: rig.Socket) -> list[tuple[str, int]]:
    """Each state that the editor was told, with the version that it had then."""
    editor.expect("goodbye", 0.1)
    version = 0
    states: list[tuple[str, int]] = []
    for kind, body in editor.heard:
        if kind in ("snapshot", "update"):
            version = body[2]
        elif kind == "status" and STATES[body.get(2, 0)] not in [s for s, _ in states[-1:]]:
            states.append((STATES[body.get(2, 0)], version))
    return states


def scenario(fed: rig.Federation, control: bool) -> str | None:
    domains = b"".join(rig.field(1, domain) for domain in fed.nodes)
    delays = rig.field(2, b"\x14" * 3)
    fed.control(rig.field(1, domains + delays + b"\x49" + struct.pack("<d", MBIT)))
    name = fed.create(ANN, "pad", BOB, CAT)
    path = rig.C + name
    editors = [rig.Socket(node.port, fed.tokens[BOB]) for node in fed.nodes[BETA]]
    for editor in editors:
        editor.send(rig.field(2, rig.field(1, name)))
        if editor.expect("snapshot", 20) is None:
            raise rig.SetupError("no snapshot")
        editor.heard = [one for one in editor.heard if one[0] != "status"]

    def trust(*words: str) -> None:
        keys = str(fed.root / "keys" / BETA)
        subprocess.run([rig.LATTICE, "trust", *words, "--keys", keys], check=True)

    def read(node: rig.Process) -> tuple[int, str]:
        status, answer = fed.call(BOB, node, "GET", path + "/participants")
        return (answer["version"], answer["copy"]["state"]) if status == 200 else (0, "")

    def first_live(node: rig.Process) -> int:
        deadline = time.monotonic() + 240
        while time.monotonic() < deadline:
            version, state = read(node)
            if state == "live":
                return version
            time.sleep(0.01)
        raise rig.SetupError("beta did not catch up")

    if control:
        fed.link_down(BETA)
    else:
        trust("remove", "gamma.test")
        time.sleep(15)  # The nodes read their keys folder again.
    fed.must(CAT, "POST", path + "/messages", {"text": "by cat"})
    trouble = "host_unreachable" if control else "stopped"
    rig.until("Bob is told", lambda: all(read(one)[1] == trouble for one in fed.nodes[BETA]))
    for _ in range(POSTS):
        text = base64.b64encode(os.urandom(100_000)).decode()
        saved = fed.must(ANN, "POST", path + "/messages", {"text": text})["version"]
    time.sleep(QUIET_SECONDS)
    with ThreadPoolExecutor(3) as pool:
        reads = [pool.submit(first_live, node) for node in fed.nodes[BETA]]
        if control:
            fed.link_up(BETA)
        else:
            trust("add", "gamma.test", str(fed.root / "keys" / "gamma.test" / "root.pem"))
    rig.within(40, lambda: all(shown(one)[-1] == ("live", saved) for one in editors))
    versions = [one.result() for one in reads]
    told = [states[states.index((trouble, 1)) :] for states in map(shown, editors)]
    print(versions, told)
    wrong = [states for states in told if any(s == "live" and v < saved for s, v in states)]
    if wrong or min(versions) < saved:
        return (
            f"version {saved} was saved over {QUIET_SECONDS} s before. The first `live` reads had"
            f" versions {versions}, and {len(wrong)} of 3 sockets were told it too soon: {wrong}"
        )
    return None


rig.run(scenario, domains=3)
