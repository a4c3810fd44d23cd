"""A restored follower borrows nothing that the host first signed with a key since revoked.

Alpha backdates a revocation, and signs gamma's last head again. Gamma's export is then intact.
Alpha goes, and beta is restored. It must get back what gamma holds. In the control alpha's keys are
revoked from now.
"""

import time
from datetime import datetime, timedelta, timezone

from rig import CONTROL, Rig, lattice, main, need, within


def story(rig: Rig) -> str | None:
    alpha, beta, gamma = (rig.domain(name + ".test", 1) for name in ("alpha", "beta", "gamma"))
    rig.federate()
    for domain, user in ((alpha, "alice"), (beta, "bob"), (gamma, "carol")):
        domain.add(user)
    pad = alpha.create("alice", "pad", "bob@beta.test", "carol@gamma.test")
    need(within(30, lambda: beta.texts("bob", pad) == ["first"]), "bob was not invited")
    node, backup, export = beta.nodes[0], rig.folder / "backup", rig.folder / "export"
    node.cli("backup", backup)
    saved = ["first", "old key", "new key"]
    alpha.post("alice", pad, saved[1])
    need(within(30, lambda: gamma.texts("carol", pad) == saved[:2]), "gamma lacks the post")
    gamma.stop()  # It stores a block, as it does every so often anyway.
    gamma.start()
    since = datetime.now(timezone.utc) - timedelta(minutes=20)
    backdated = [] if CONTROL else ["--since", since.strftime("%Y-%m-%dT%H:%M:%SZ")]
    alpha.tool("keys", "revoke", "--all-signing", *backdated)
    for domain in (beta, gamma):
        domain.tool("trust", "import", alpha.keys / "revoked.pem")
    time.sleep(15)  # The nodes read their keys folders again.
    alpha.post("alice", pad, saved[2])
    need(within(60, lambda: beta.texts("bob", pad) == saved), "beta is behind")
    need(within(60, lambda: gamma.texts("carol", pad) == saved), "gamma is behind")
    alpha.stop()
    gamma.nodes[0].cli("export", pad, export)
    lattice("verify", export, "--keys", beta.keys)
    beta.stop()
    node.cli("restore", backup, "--keep-tokens")
    beta.start()
    if within(60, lambda: beta.texts("bob", pad) == saved):
        return None
    print([peer["last_error"] for peer in node.status()["peers"]])
    return f"gamma's intact copy has {saved}, but beta has {beta.texts('bob', pad)}"


if __name__ == "__main__":
    main(story)
