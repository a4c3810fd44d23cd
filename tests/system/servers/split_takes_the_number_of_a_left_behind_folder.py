"""A split takes the number of a left-behind folder, and every hosted conversation stops for good.

A domain is upgraded from 0.3.0, split, taken back by 0.3.0's restore, and upgraded again. Each node
still has the folder `shards/1`. The domain gains a node, node 0 is replaced, and nodes 1 and 2 are
restarted in turn. From then on nobody reports that folder. Node 0 leads, so the next split makes a
shard 1 again, and nodes 1 and 2 take the old folder for it. Seed 31007071 has such a folder too.
With --control the domain had not split before it went back.
"""

import time

from rig import LATTICE, Rig, main, need, within
from upgrades import install, start, with_left_behind_folders


def story(rig: Rig) -> str | None:
    domain, pad = with_left_behind_folders(rig)
    first, *others, _ = domain.nodes
    first.stop()
    first.cli("replace-node")
    start(first, LATTICE)
    for node in others:
        install(node, LATTICE)
    domain.post("ann", pad, "second")
    domain.lead_by(first)
    time.sleep(3)
    need(within(30, lambda: first.cli("status", check=False)[0] == 0), "status is not 0")

    answer = first.admin("POST", "/shards/0/halve")
    need(answer[0] == 204, f"the split got {answer}")
    time.sleep(5)
    if within(90, lambda: all(domain.texts("ann", pad, n) == ["first", "second"]
                              for n in domain.nodes)):
        return None
    print(first.cli("status", check=False)[1])
    got = [domain.texts("ann", pad, node) for node in domain.nodes]
    return f"90 s after the split, reads of a saved conversation get {got}"


main(story)
