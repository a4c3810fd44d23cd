"""A restore replaces the branch that the operator chose, though its backup holds that branch.

A recovery is ended without gamma, and beta gets a post of the new branch. The operator goes back to
gamma's, as the manual says: block beta, restore, and end that recovery. Later a fresh backup is
restored. Alpha must keep what it has, or wait. In the control beta stays blocked.
"""

import time

from access import back_up, restore
from rig import CONTROL, Rig, main, need, within


def story(rig: Rig) -> str | None:
    alpha, beta, gamma = (rig.domain(name + ".test", 1) for name in ("alpha", "beta", "gamma"))
    rig.federate()
    for domain, user in ((alpha, "alice"), (beta, "bob"), (gamma, "carol")):
        domain.add(user)
    pad = alpha.create("alice", "pad", "bob@beta.test", "carol@gamma.test")
    node, backup, chosen = alpha.nodes[0], back_up(alpha), ["first", "a", "week's", "work"]

    def end_recovery(without: str) -> None:
        need(within(60, lambda: node.status()["unreported"] == [without]), "it waits for others")
        node.cli("end-recovery", "--yes")

    beta.stop()
    for text in chosen[1:]:
        gamma.post("carol", pad, text)
    gamma.stop()
    restore(alpha, backup)
    beta.start()
    end_recovery(gamma.name)
    beta.post("bob", pad, "given up")

    gamma.start()
    alpha.tool("trust", "block", beta.name)
    restore(alpha, backup)
    end_recovery(beta.name)
    need(alpha.texts("alice", pad) == chosen, "alpha did not get gamma's branch")
    if not CONTROL:
        alpha.tool("trust", "unblock", beta.name)
        need(within(90, lambda: beta.nodes[0].status()["stopped"]), "beta sees no fork")

    restore(alpha, back_up(alpha, "fresh"))
    within(20, lambda: alpha.texts("alice", pad) != chosen)
    time.sleep(3)
    texts = alpha.texts("alice", pad)
    print("the recovery waits for", node.status()["unreported"])
    return None if texts == chosen else f"the backup has {chosen}, but alpha now has {texts}"


if __name__ == "__main__":
    main(story)
