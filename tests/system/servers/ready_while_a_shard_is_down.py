"""`/ready` must answer 200 only while the node serves users in every shard.

A domain has six nodes and three shards. Two nodes of one shard die. A node that has no copy of that
shard then answers 503 for its conversations and for every inbox, and must do so at `/ready` too.

--control: only one of the two dies.
"""

import itertools
import signal
import time

import shards
from rig import CONTROL, Rig, main, need, within


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    alpha.add("ann")
    first = alpha.nodes[0]
    first.cli("split", "--hosted", 2, "--yes")
    for number in 3, 4, 5:
        shards.add_node(rig, alpha, number)
    need(within(180, lambda: alpha.serves() and first.admin("GET", "/nodes")[1]["settled"]),
         "the copies do not spread")
    seats = [set(shard["nodes"]) for shard in first.admin("GET", "/nodes")[1]["shards"]]
    choices = [(dead, asked) for dead in itertools.combinations(range(6), 2) for asked in range(6)
               if (down := [one for one in seats if one.issuperset(dead)])
               and seats[0] not in down and not any(asked in one for one in down)]
    need(choices, f"no shard can be stopped alone: {seats}")
    dead, asked = choices[0]
    for number in dead[:1] if CONTROL else dead:
        alpha.nodes[number].stop(signal.SIGKILL)
    time.sleep(30)

    node = alpha.nodes[asked]
    answers = [(node.ready(), alpha.api("ann", "GET", "/conversations", node=node)[0])
               for _ in range(3)]
    if all(ready and inbox != 200 for ready, inbox in answers):
        return f"node {asked} is ready, but the inbox there gets {[one[1] for one in answers]}"
    return None


main(story)
