"""A read that is under way as a link heals says `live` of a copy that is known to be behind.

A read learns how far the host is when it begins, and learns nothing while the host is unreachable.
Its state is taken when it ends. If the host has answered in between, the node finds it reachable
and knows of no target, so it says `live`, while later reads say `catching_up`. Bob polls
a short conversation from several threads, so that some read is under way. The link carries
2 Mbit/s, so that the copy is still behind afterwards. With --control he reads only once it is up.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import links
from rig import CONTROL, HarnessError, Rig, main, until

OUTAGE_SECONDS, MBIT, POSTS, READERS, ROUNDS = 20, 2.0, 8, 12, 4


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 3)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    links.impair(rig, [20], jitter_ms=0, mbit_s=MBIT)

    def read(pad: str, reader: int) -> tuple[int, str]:
        code, answer = beta.api("bob", "GET", f"/conversations/{pad}", node=beta.nodes[reader % 3])
        return (answer["version"], answer["copy"]["state"]) if code == 200 else (0, "")

    def first_live(pad: str, reader: int) -> tuple[int, str]:
        """The first version that is called `live`, and the state that the next read gives."""
        deadline = time.monotonic() + 120
        while time.monotonic() < deadline:
            version, state = read(pad, reader)
            if state == "live":
                return version, read(pad, reader)[1]
        raise HarnessError("beta did not catch up")

    for attempt in range(ROUNDS):
        pad = alpha.create("ann", f"short{attempt}", "bob@beta.test")
        beta.save("bob", "GET", f"/conversations/{pad}")
        links.cut(rig, beta)
        for _ in range(POSTS):
            saved = alpha.post("ann", pad, links.text(133_336))["version"]
        time.sleep(OUTAGE_SECONDS)
        until("Bob is told", lambda: read(pad, 0)[1] == "host_unreachable")
        if CONTROL:
            links.mend(rig, beta)
            until("the link is up",
                  lambda: all(peer["reachable"] for peer in beta.leader().status()["peers"]))
            time.sleep(1)
        with ThreadPoolExecutor(READERS) as pool:
            reads = [pool.submit(first_live, pad, reader) for reader in range(READERS)]
            time.sleep(1)
            links.mend(rig, beta)
        stale = [one.result() for one in reads if one.result()[0] < saved]
        if stale:
            return (
                f"{len(stale)} of {READERS} readers were told `live` without version {saved}, saved"
                f" over {OUTAGE_SECONDS} s before. Their versions, and their next states: {stale}"
            )
    return None


main(story)
