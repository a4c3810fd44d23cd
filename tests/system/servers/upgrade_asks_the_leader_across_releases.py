"""Midway through an upgrade, a node of either release asks a leader of the other about a copy.

A 404 for another host's conversation needs that host's word, which only the leader can get. Without
it the answer is 503.

Tags: quick
"""

from rig import LATTICE, Rig, main, need
from upgrades import OLD, install, old_federation


def story(rig: Rig) -> str | None:
    alpha, beta = old_federation(rig)
    alpha.add("alice")
    beta.add("bob")
    pad = beta.create("bob", "pad", "alice@alpha.test")

    def fault(leading: str) -> str | None:
        for node in alpha.nodes:
            absent = alpha.api("alice", "GET", "/conversations/beta.test/absent", node=node)
            read = alpha.api("alice", "GET", f"/conversations/{pad}", node=node)
            if (absent[0], read[0]) != (404, 200):
                return f"while {leading} leads, port {node.port} answers {absent} and {read}"
        return None

    old = alpha.leader()
    for node in alpha.nodes:
        if node is not old:
            install(node, LATTICE)
    need(alpha.leader() is old, "the last release no longer leads")
    if found := fault("the last release"):
        return found
    old.stop()
    new = alpha.leader()
    install(old, OLD)
    need(alpha.leader() is new, "this release no longer leads")
    return fault("this release")


main(story)
