"""A node that restarts beside the last release, or comes back from it, stops the domain.

Node 0 is upgraded, and restarts while one of its older siblings is dead. It must not wait for that
one. It then goes back, its siblings restart, and it is upgraded again.
It must serve each time, and make no sibling start over. In the control, it does not go back.
"""

import signal

from rig import CONTROL, LAST_RELEASE, LATTICE, Node, Rig, main, need, release, within


def story(rig: Rig) -> str | None:
    old = release(LAST_RELEASE)
    alpha = rig.domain("alpha.test", 3, old)
    rig.federate()
    alpha.add("alice")
    pad = alpha.create("alice", "pad")
    first, second, third = alpha.nodes

    def runs(node: Node, launcher: str) -> bool:
        node.stop()
        node.launcher = launcher
        node.start()
        return within(90, alpha.serves)

    need(within(60, alpha.serves) and runs(first, LATTICE), "the upgraded node does not serve")
    third.stop(signal.SIGKILL)
    alpha.post("alice", pad, "by two", first)
    first.stop(signal.SIGKILL)
    first.start()
    if not within(60, first.ready):
        return f"beside a dead node and an older one: {first.status().get('state')}"
    need(runs(third, old), "the dead node does not come back")

    if not CONTROL:
        need(all(runs(node, old) for node in alpha.nodes), "the older release does not serve")
    if not runs(first, LATTICE):
        return f"upgraded again: {[node.status().get('state') for node in alpha.nodes]}"
    if any("another machine runs" in node.log() for node in alpha.nodes):
        return "a node was told that another machine runs in its place"
    shown = [alpha.texts("alice", pad, node) for node in alpha.nodes]
    return None if shown == [["first", "by two"]] * 3 else f"the nodes show {shown}"


if __name__ == "__main__":
    main(story)
