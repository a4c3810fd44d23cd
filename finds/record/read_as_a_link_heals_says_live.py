#!/usr/bin/env python3
"""A read that is under way as a link heals says `live` of a copy that is known to be behind.

A read learns how far the host is when it begins, and learns nothing while the host is unreachable.
Its state is taken when it ends. If the host has answered in between, the node finds it reachable
and knows of no target, so it says `live`, while later reads say `catching_up` (C6, H9). Bob polls
a short conversation from several threads, so that some read is under way. The link carries
2 Mbit/s, so that the copy is still behind afterwards. With --control he reads only once it is up.
"""

import base64
import os
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import rig

ANN, BOB, BETA = "ann@alpha.test", "bob@beta.test", "beta.test"
OUTAGE_SECONDS, MBIT, POSTS, READERS, ROUNDS = 20, 2.0, 8, 12, 4


def scenario(fed: rig.Federation, control: bool) -> str | None:
    domains = b"".join(rig.field(1, domain) for domain in fed.nodes)
    fed.control(rig.field(1, domains + rig.field(2, b"\x14") + b"\x49" + struct.pack("<d", MBIT)))

    def read(name: str, reader: int) -> tuple[int, str]:
        status, answer = fed.call(BOB, fed.nodes[BETA][reader % 3], "GET", rig.C + name)
        return (answer["version"], answer["copy"]["state"]) if status == 200 else (0, "")

    def first_live(name: str, reader: int) -> tuple[int, str]:
        """The first version that is called `live`, and the state that the next read gives."""
        deadline = time.monotonic() + 120
        while time.monotonic() < deadline:
            version, state = read(name, reader)
            if state == "live":
                return version, read(name, reader)[1]
        raise rig.SetupError("beta did not catch up")

    def is_heard() -> bool:
        status = fed.admin(BETA, "GET", "status", node=fed.by_role(BETA)[0])
        return all(peer["reachable"] for peer in status["peers"])

    for attempt in range(ROUNDS):
        name = fed.create(ANN, f"short{attempt}", BOB)
        fed.must(BOB, "GET", rig.C + name)
        fed.link_down(BETA)
        for _ in range(POSTS):
            text = base64.b64encode(os.urandom(100_000)).decode()
            saved = fed.must(ANN, "POST", rig.C + name + "/messages", {"text": text})["version"]
        time.sleep(OUTAGE_SECONDS)
        rig.until("Bob is told", lambda: read(name, 0)[1] == "host_unreachable")
        if control:
            fed.link_up(BETA)
            rig.until("the link is up", is_heard)
            time.sleep(1)
        with ThreadPoolExecutor(READERS) as pool:
            reads = [pool.submit(first_live, name, reader) for reader in range(READERS)]
            time.sleep(1)
            fed.link_up(BETA)
        stale = [one.result() for one in reads if one.result()[0] < saved]
        if stale:
            return (
                f"{len(stale)} of {READERS} readers were told `live` without version {saved}, saved"
                f" over {OUTAGE_SECONDS} s before. Their versions, and their next states: {stale}"
            )
    return None


rig.run(scenario, domains=2)
