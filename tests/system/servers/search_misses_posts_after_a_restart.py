"""A search lacks what a host has saved, at a node that has just restarted or split (`--split`).

Ann begins six conversations with Bob, of beta. One of beta's nodes restarts. Seconds after it
serves again she posts in each, and Bob then searches. A first page should wait for those posts.

--control: nothing restarts or splits.

Tags: known issue
"""

import sys
import time

import shards
from rig import CONTROL, Rig, main, until


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 3)
    shards.allow_splits(beta)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    pads = [alpha.create("ann", f"pad{n}", "bob@beta.test") for n in range(6)]
    time.sleep(3)
    if not CONTROL and "--split" in sys.argv:
        shards.split(beta, 0)
    elif not CONTROL:
        beta.nodes[0].stop()
        beta.nodes[0].start()
    until("beta serves", beta.serves)
    time.sleep(3)
    for pad in pads:
        alpha.post("ann", pad, "zebra")
    time.sleep(0.2)
    page = beta.save("bob", "GET", "/conversations?q=zebra", node=beta.nodes[0])
    found = len(page["conversations"])
    return None if found == 6 else f"{found} of 6 are found, and partial is {page['partial']}"


main(story)
