"""A blocked domain that is set up again borrows what the host wrote after the block.

Alpha blocks beta, and Alice then posts. Beta loses its machines, and is set up again from its
backup with new keys, whose root gamma adds. Once alpha is down for a moment, gamma must still lend
beta nothing of alpha's. In the control beta keeps its keys.
"""

import shutil
import time

from rig import CONTROL, Rig, main, need, within


def story(rig: Rig) -> str | None:
    alpha, beta, gamma = (rig.domain(name + ".test", 1) for name in ("alpha", "beta", "gamma"))
    rig.federate()
    for domain, user in ((alpha, "alice"), (beta, "bob"), (gamma, "carol")):
        domain.add(user)
    pad = alpha.create("alice", "pad", "bob@beta.test", "carol@gamma.test")
    need(within(30, lambda: beta.texts("bob", pad) == ["first"]), "bob was not invited")
    node, file, both = beta.nodes[0], rig.folder / "backup", ["first", "after the block"]
    node.cli("backup", file)
    alpha.tool("trust", "block", beta.name)
    time.sleep(15)  # The node reads its keys folder again.
    alpha.post("alice", pad, both[1])
    need(within(30, lambda: gamma.texts("carol", pad) == both), "gamma lacks the post")
    need(not within(5, lambda: beta.texts("bob", pad) == both), "the block had no effect")
    beta.stop()
    if not CONTROL:
        old = shutil.move(beta.keys, rig.folder / "old-keys")
        beta.tool("keys", "init", beta.name)
        beta.tool("trust", "add", beta.name, f"{old}/root.pem")
        beta.trust(alpha)
        beta.trust(gamma)
        gamma.trust(beta)
    node.cli("restore", file, "--keep-tokens")
    beta.start()
    need(within(60, lambda: node.status()["unreported"] == [alpha.name]), "gamma is silent")
    need(not within(10, lambda: beta.texts("bob", pad) == both), "beta has it while alpha runs")
    alpha.stop()
    if within(60, lambda: beta.texts("bob", pad) == both):
        return f"alpha has blocked beta, which now shows {both}"
    return None


if __name__ == "__main__":
    main(story)
