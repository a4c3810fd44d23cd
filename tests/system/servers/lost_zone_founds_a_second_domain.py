"""The first three nodes' zone is lost, and their empty replacements found a second domain.

The first three nodes share a zone, and nodes 3 and 4 have one each, so each shard has one copy in
the first zone. That zone's machines are replaced with empty ones, which start while nodes 3 and 4
are out of reach for a moment. Seed 31018910. With --control the three keep their disks.
"""

import os
import shutil
import signal
import time

import shards
from rig import CONTROL, Node, Rig, each, main, need, within

AWAY_S = float(os.environ.get("AWAY_S", 20))


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 3), rig.domain("beta.test", 1)
    first = list(alpha.nodes)
    for node in first:
        node.config.write_text('zone = "a"\n' + node.config.read_text())
    rig.federate()
    each(lambda domain: domain.add("ann"), rig.domains)
    pad = alpha.create("ann", "pad", "ann@beta.test")
    added = [shards.add_node(rig, alpha, node, "--zone", zone)
             for node, zone in [(3, "b"), (4, "c")]]

    def spread() -> bool:
        code, found = added[0].admin("GET", "/nodes")
        return code == 200 and alpha.serves() and all(
            {3, 4} <= set(shard["nodes"]) and not shard.get("move") for shard in found["shards"])
    need(within(180, spread), f"the copies do not spread: {added[0].admin('GET', '/nodes')}")
    beta.post("ann", pad, "second")

    each(Node.lose_power, first)
    alpha.post("ann", pad, "the other two zones carry on", added[0])
    need(within(30, lambda: beta.read("ann", pad) == alpha.read("ann", pad, added[0])),
         "beta does not follow")
    if not CONTROL:
        each(lambda node: shutil.rmtree(node.data), first)
    if AWAY_S:
        each(lambda node: node.send(signal.SIGSTOP), added)
    each(Node.start, first)
    wrong = []
    if within(AWAY_S, lambda: any(node.ready() for node in first)):
        answer = alpha.api("ann", "GET", f"/conversations/{pad}", node=first[0])[0]
        wrong.append(f"the empty nodes say that they are ready, and answer a valid token {answer}")
        time.sleep(5)
        held = beta.api("ann", "POST", f"/conversations/{pad}/messages", {"text": "meanwhile"})
        if held[0] not in (0, 201, 202, 503):
            wrong.append(f"a follower's edit gets {held}")
    each(lambda node: node.send(signal.SIGCONT), added)

    def healed() -> bool:
        return all(isinstance(alpha.texts("ann", pad, node), list) for node in alpha.nodes)
    if not within(90, healed):
        got = [alpha.api("ann", "GET", f"/conversations/{pad}", node=n)[0] for n in alpha.nodes]
        wrong.append(f"90 s after healing, reads at nodes 0 to 4 get {got}")
        print(added[0].cli("status", check=False)[1], first[0].cli("status", check=False)[1],
              sep="\n")
    after = beta.ask("ann", "POST", f"/conversations/{pad}/messages", {"text": "after"})
    if after[0] not in (201, 202):
        wrong.append(f"the follower's next edit gets {after}")
    return "; ".join(wrong) or None


main(story)
