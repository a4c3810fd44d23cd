"""A restored follower cannot borrow past an author that a closed host vouched for.

Neither beta nor gamma has delta's root. Alpha closes down, and revokes its keys from now, which
leaves its history valid. Beta is restored, and must get back what gamma holds. The control revokes
nothing.
"""

import time

from rig import CONTROL, Rig, each, lattice, main, need, within


def story(rig: Rig) -> str | None:
    alpha, beta, gamma, delta = (rig.domain(name + ".test", 1)
                                 for name in ("alpha", "beta", "gamma", "delta"))
    for one, other in ((alpha, beta), (alpha, gamma), (alpha, delta), (beta, gamma)):
        one.trust(other)
        other.trust(one)
    rig.relay.start()
    each(lambda domain: domain.start(), rig.domains)
    for domain, user in ((alpha, "alice"), (beta, "bob"), (gamma, "carol"), (delta, "dan")):
        domain.add(user)
    pad = alpha.create("alice", "pad", "bob@beta.test", "carol@gamma.test", "dan@delta.test")
    need(within(30, lambda: beta.texts("bob", pad) == ["first"]), "bob was not invited")
    node, backup, export = beta.nodes[0], rig.folder / "backup", rig.folder / "export"
    node.cli("backup", backup)
    saved = ["first", "by dan", "by alice"]
    delta.post("dan", pad, saved[1])
    alpha.post("alice", pad, saved[2])
    need(within(30, lambda: gamma.texts("carol", pad) == saved), "gamma lacks the posts")
    for domain in (alpha, beta, delta):
        domain.stop()
    if not CONTROL:
        alpha.tool("keys", "revoke", "--all-signing")
        beta.tool("trust", "import", alpha.keys / "revoked.pem")
        time.sleep(2)
    gamma.nodes[0].cli("export", pad, export)
    lattice("verify", export, "--keys", beta.keys)
    node.cli("restore", backup, "--keep-tokens")
    beta.start()
    if within(60, lambda: beta.texts("bob", pad) == saved):
        return None
    print([peer["last_error"] for peer in node.status()["peers"]])
    return f"gamma's intact copy has {saved}, but beta has {beta.texts('bob', pad)}"


if __name__ == "__main__":
    main(story)
