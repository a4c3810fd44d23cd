"""A restored domain does not get back a third domain's versions from a trusted follower.

Alpha hosts a conversation that beta and gamma follow, and then goes for good. Beta is restored.
It must get back every version that a domain which it trusts holds, and gamma holds them all.
The control keeps alpha running.
"""

from rig import CONTROL, Rig, main, need, within


def story(rig: Rig) -> str | None:
    alpha, beta, gamma = (rig.domain(name + ".test", 1) for name in ("alpha", "beta", "gamma"))
    rig.federate()
    for domain, user in ((alpha, "alice"), (beta, "bob"), (gamma, "carol")):
        domain.add(user)
    pad = alpha.create("alice", "pad", "bob@beta.test", "carol@gamma.test")
    need(within(30, lambda: beta.texts("bob", pad) == ["first"]), "bob was not invited")
    node, file, both = beta.nodes[0], rig.folder / "backup", ["first", "by bob"]
    node.cli("backup", file)
    beta.post("bob", pad, "by bob")
    need(within(30, lambda: gamma.texts("carol", pad) == both), "gamma lacks the post")
    if not CONTROL:
        alpha.stop()
    beta.stop()
    node.cli("restore", file, "--keep-tokens")
    beta.start()
    need(within(30, lambda: "gamma.test" not in node.status()["unreported"]), "gamma is silent")
    if not within(30, lambda: beta.texts("bob", pad) == both):
        return f"gamma has reported and holds {both}, but beta has {beta.texts('bob', pad)}"
    return None


if __name__ == "__main__":
    main(story)
