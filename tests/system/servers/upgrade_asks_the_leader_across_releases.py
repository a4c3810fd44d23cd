"""Midway through an upgrade, a node of either release asks a leader of the other about a copy.

A 404 for another host's conversation needs that host's word, which only the leader can get. Without
it the answer is 503.

Tags: quick
"""

from rig import LAST_RELEASE, LATTICE, HarnessError, Rig, main, release
from upgrades import install, old_federation

OLD = release(LAST_RELEASE)


def story(rig: Rig) -> str | None:
    alpha, beta = old_federation(rig, OLD)
    alpha.add("alice")
    beta.add("bob")
    pad = beta.create("bob", "pad", "alice@alpha.test")

    def fault(launcher: str, leading: str) -> str | None:
        """Only answers count that one leader has given from first to last."""
        for attempt in range(10):
            alpha.lead_by(*(node for node in alpha.nodes if node.launcher == launcher))
            leader = alpha.leader()
            term = leader.status().get("term")
            answers = [alpha.ask("alice", "GET", f"/conversations/{name}", node=node)
                       for node in alpha.nodes for name in (f"beta.test/absent{attempt}", pad)]
            if leader.launcher == launcher and alpha.leader().status().get("term") == term:
                right = [code for code, _ in answers] == [404, 200] * 3
                return None if right else f"while {leading} leads, the nodes answer {answers}"
        raise HarnessError("no leader stays")

    install(alpha.nodes[0], LATTICE)
    if found := fault(OLD, "the last release"):
        return found
    install(alpha.nodes[1], LATTICE)
    return fault(LATTICE, "this release")


main(story)
