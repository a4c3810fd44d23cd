"""A lender that was restored gives a blocked domain what the host wrote after the block.

Alpha blocks beta, Alice posts, and alpha goes down. Gamma is restored, and borrows the post from
delta, but not the word of the block. Beta is restored too, and must get nothing from gamma. In the
control gamma's backup is from after the block.
"""

import time

from rig import CONTROL, Domain, Rig, main, need, within


def story(rig: Rig) -> str | None:
    alpha, beta, gamma, delta = (rig.domain(name + ".test", 1)
                                 for name in ("alpha", "beta", "gamma", "delta"))
    rig.federate()
    for domain, user in ((alpha, "alice"), (beta, "bob"), (gamma, "carol"), (delta, "dan")):
        domain.add(user)
    pad = alpha.create("alice", "pad", "bob@beta.test", "carol@gamma.test", "dan@delta.test")
    need(within(30, lambda: beta.texts("bob", pad) == ["first"]), "bob was not invited")

    def back_up(domain: Domain) -> None:
        domain.nodes[0].cli("backup", domain.folder / "backup")

    def restore(domain: Domain) -> None:
        domain.stop()
        domain.nodes[0].cli("restore", domain.folder / "backup", "--keep-tokens")
        domain.start()

    back_up(beta)
    if not CONTROL:
        back_up(gamma)
    alpha.tool("trust", "block", beta.name)
    time.sleep(15)  # The node reads its keys folder again.
    if CONTROL:
        back_up(gamma)
    both = ["first", "after the block"]
    alpha.post("alice", pad, both[1])
    need(within(30, lambda: delta.texts("dan", pad) == both), "delta lacks the post")
    need(not within(3, lambda: beta.texts("bob", pad) == both), "the block had no effect")
    alpha.stop()
    restore(gamma)
    need(within(60, lambda: gamma.texts("carol", pad) == both), "gamma borrowed nothing")
    restore(beta)
    if within(40, lambda: beta.texts("bob", pad) == both):
        return f"alpha has blocked beta, which now shows {both}"
    return None


if __name__ == "__main__":
    main(story)
