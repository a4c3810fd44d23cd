"""After `proceed-without`, the root waits for ever for a shard that no longer exists.

A domain is upgraded from 0.3.0, split, taken back by 0.3.0's restore, and upgraded again. Each node
still has the folder `shards/1`. The domain gains a node, and its nodes are restarted in turn, after
which nobody runs that folder. Node 2 is lost, node 1 reboots, and the operator proceeds without
node 2. Both remaining disks are intact. With --control the domain had not split before
it went back.
"""

import time

from rig import LATTICE, Rig, main, until, within
from upgrades import install, with_left_behind_folders


def story(rig: Rig) -> str | None:
    domain, pad = with_left_behind_folders(rig)
    first, second, third, _ = domain.nodes
    for node in first, second, third:
        install(node, LATTICE)
    domain.post("ann", pad, "second")

    third.lose_power()
    second.lose_power()
    second.start()
    until("node 1 waits", lambda: second.status().get("state") == "waiting to hear from node 2")
    time.sleep(5)
    first.cli("proceed-without", 2, "--yes")
    if within(90, lambda: domain.texts("ann", pad, first) == ["first", "second"]):
        return None
    print(first.cli("status", check=False)[1])
    said = [node.status().get("state") for node in (first, second)]
    third.start()
    healed = within(45, lambda: domain.texts("ann", pad, first) == ["first", "second"])
    return (f"90 s after the override nothing serves, and nodes 0 and 1 say {said}."
            f" The return of node 2 {'ends' if healed else 'does not end'} that")


main(story)
