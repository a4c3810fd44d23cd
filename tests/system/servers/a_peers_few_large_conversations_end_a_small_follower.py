"""A few legal conversations of another domain must not end a follower with the smallest memory.

The host has 4 GiB. Alice shares four conversations of 78 MB with Bob, whose node is unsplit, and
can show each only as far as 69 MiB. Bob only lists his inbox, one call at a time.

With --control his node has 4 GiB too.
"""

import os
import time

import rig as harness
from rig import CONTROL, Rig, main, within


def give_memory(size: str) -> None:
    harness.OPTIONS = "-XX:ActiveProcessorCount=2 -XX:MaxRAM=" + size


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    alpha.trust(beta)
    beta.trust(alpha)
    rig.relay.start()
    give_memory("4g")
    alpha.start()
    give_memory("4g" if CONTROL else "1280m")
    beta.start()
    alpha.add("alice")
    beta.add("bob")
    node = beta.nodes[0]
    for number in range(4):
        path = f"/conversations/{alpha.create('alice', f'c{number}', 'bob@beta.test')}/messages"
        for _ in range(320):
            spans = [{"text": "x", "attributes": {"link": "http://a.test/" + os.urandom(992).hex()}}
                     for _ in range(120)]
            alpha.save("alice", "POST", path, {"spans": spans})
    print("before Bob does anything, his node runs:", node.running(), flush=True)
    exits, end = 0, time.monotonic() + 120
    while time.monotonic() < end and exits < 3:
        if not node.running():
            exits += 1
            print(node.log().splitlines()[-1], flush=True)
            node.start()
            within(30, node.ready)
        code, page = beta.api("bob", "GET", "/conversations", node=node)
        print("inbox:", code, code == 200 and len(page["conversations"]), flush=True)
        time.sleep(1)
    return f"the follower ran out of heap {exits} times" if exits else None


main(story)
