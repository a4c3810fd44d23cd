"""An added node that returns after a restore gives the domain its old map, and stops it.

A split domain has been restored twice, each time from a fresh backup, and has gained node 3. The
operator then stops every node and restores the first backup. The domain serves and saves. Node 3's
machine starts again with its data, and should "stay out". But its map counts two restores, and the
domain's only one, so the three restored nodes take its map. With --control the latest backup is
restored instead of the first.
"""

import time

import shards
from rig import CONTROL, Rig, each, main, need, within


def story(rig: Rig) -> str | None:
    domain = rig.domain("alpha.test", 3)
    first = list(domain.nodes)
    rig.federate()
    domain.add("ann")
    pad = domain.create("ann", "pad")
    shards.split(domain, 0)

    def restore(name: str) -> None:
        domain.stop()
        domain.nodes[:] = first
        each(lambda node: node.cli("restore", rig.folder / name, "--keep-tokens"), first)
        domain.start()
        domain.post("ann", pad, f"after restoring {name}")

    for name in "monday", "tuesday":
        first[0].cli("backup", rig.folder / name)
        restore(name)
    added = shards.add_node(rig, domain, 3)
    rig.also_stop.callback(added.lose_power)
    need(within(90, domain.serves), "node 3 does not serve")
    time.sleep(5)
    restore("tuesday" if CONTROL else "monday")
    saved = domain.read("ann", pad)

    added.start()
    need(within(60, added.status), "node 3 does not start")
    time.sleep(15)
    print("node 3 says:", added.status().get("state"))
    added.stop()
    if within(60, lambda: all(domain.texts("ann", pad, node) == saved for node in first)):
        return None
    print(first[0].cli("status", check=False)[1])
    got = [domain.texts("ann", pad, node) for node in first]
    for node in first:
        node.stop()
        node.start()
        within(20, node.ready)
    again = [domain.texts("ann", pad, node) for node in first]
    return (f"a minute after node 3 was stopped again, reads get {got},"
            f" and after a restart of each node in turn {again}")


main(story)
