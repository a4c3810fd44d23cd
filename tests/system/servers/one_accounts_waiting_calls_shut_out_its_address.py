"""One account's waiting calls must not get another's refused, at a node that has no copy.

Beta is down. Alice's program posts its backlog to a conversation of beta, and the posts wait. Bob,
in the same office and so at the same address, reads his own conversation at the same node.

With --control both use a node that has a copy.
"""

import time
from collections import Counter

import links
import rig as harness
import shards
from rig import CONTROL, Rig, main, until

harness.OPTIONS = "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -XX:MaxRAM=1280m"


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 3), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("alice")
    alpha.add("bob")
    beta.add("carol")
    added = shards.add_node(rig, alpha, 3)
    until("the added node serves", added.ready)
    node = alpha.nodes[1] if CONTROL else added
    theirs, own = beta.create("carol", "logs", "alice@alpha.test"), alpha.create("bob", "own")
    alpha.post("alice", theirs, "hello", node)
    beta.stop()

    def post(size: int) -> None:
        alpha.api("alice", "POST", f"/conversations/{theirs}/messages", {"text": "x" * size},
                  node=node)

    for size in [60_000] * 200 + [10] * 20:
        links.start(post, size)
        time.sleep(0.005)
    answers: Counter[str] = Counter()
    for _ in range(20):
        code, answer = alpha.api("bob", "GET", f"/conversations/{own}", node=node)
        answers["200" if code == 200 else f"{code} {answer}"] += 1
        time.sleep(0.2)
    print(answers)
    return None if answers["200"] == 20 else f"Bob's 20 reads got {dict(answers)}"


main(story)
