"""Of two branches from after a restore, a recovery takes the abandoned one: two clocks were ahead.

Alpha has been restored before. Its clock and beta's are an hour ahead for one post, which only beta
gets. With the clocks put right, alpha is restored and gives that post up. New posts are saved, and
a restore of the backup that holds them must keep them. The control has no wrong clock. It needs
libfaketime.
"""

import time

from preloaded import wrong_clock
from rig import Rig, main, need, within


def story(rig: Rig) -> str | None:
    alpha, beta, gamma = (rig.domain(name + ".test", 1) for name in ("alpha", "beta", "gamma"))
    rig.federate()
    for domain, user in ((alpha, "alice"), (beta, "bob"), (gamma, "carol")):
        domain.add(user)
    node, pad = alpha.nodes[0], alpha.create("alice", "pad", "bob@beta.test", "carol@gamma.test")

    def restore(name: str) -> None:
        alpha.stop()
        node.cli("restore", rig.folder / name, "--keep-tokens")
        alpha.start()

    node.cli("backup", rig.folder / "earliest")
    restore("earliest")
    alpha.create("alice", "after-the-first-recovery")
    node.cli("backup", rig.folder / "first")
    for domain in (alpha, beta, gamma):
        domain.stop()
    with wrong_clock("+1h"):
        alpha.start()
        beta.start()
    time.sleep(15)  # Each hears the other's clock.
    alpha.post("alice", pad, "given up")
    need(within(60, lambda: beta.texts("bob", pad) == ["first", "given up"]), "beta lacks it")
    beta.stop()
    gamma.start()
    restore("first")
    need(within(60, lambda: node.status()["unreported"] == ["beta.test"]), "gamma is silent")
    node.cli("end-recovery", "--yes")
    saved = ["first", "kept 1", "kept 2"]
    for text in saved[1:]:
        alpha.post("alice", pad, text)
    need(within(60, lambda: gamma.texts("carol", pad) == saved), "gamma lacks the new posts")
    node.cli("backup", rig.folder / "second")
    beta.start()
    restore("second")
    alpha.create("alice", "after-the-recovery")
    now = alpha.texts("alice", pad)
    return None if now == saved else f"the backup and gamma hold {saved}, but alpha has {now}"


if __name__ == "__main__":
    main(story)
