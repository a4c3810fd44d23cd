"""A restore gives up saved posts that 0.2.0 made under a slow clock, after a return to it.

Alpha is upgraded and restored, and only beta gets its next post. Alpha goes back to 0.2.0 and its
backup, which gives that post up, with a clock that is ten minutes behind. Gamma gets the next. An
upgraded alpha, restored from before it went back, must take gamma's post or ask the operator. The
control has no wrong clock. It needs libfaketime.
"""

import os

from preloaded import wrong_clock
from rig import LATTICE, Rig, main, need, release, within

OLD = release("0.2.0")


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1, OLD)
    beta, gamma = rig.domain("beta.test", 1), rig.domain("gamma.test", 1)
    rig.federate()
    for domain, user in ((alpha, "alice"), (beta, "bob"), (gamma, "carol")):
        domain.add(user)
    node, pad = alpha.nodes[0], alpha.create("alice", "pad", "bob@beta.test", "carol@gamma.test")

    def restore(name: str, launcher: str) -> None:
        alpha.stop()
        node.launcher = launcher
        node.data.rename(rig.folder / os.urandom(4).hex())
        node.cli("restore", rig.folder / name, "--keep-tokens")
        alpha.start()

    def post_without(silent: str, text: str) -> None:
        need(within(60, lambda: node.status()["unreported"] == [silent]), "both are silent")
        node.cli("end-recovery", "--yes")
        alpha.post("alice", pad, text)

    node.cli("backup", rig.folder / "old")
    gamma.stop()
    restore("old", LATTICE)
    post_without("gamma.test", "given up")
    need(within(60, lambda: beta.texts("bob", pad) == ["first", "given up"]), "beta lacks it")
    node.cli("backup", rig.folder / "new")
    beta.stop()
    gamma.start()
    with wrong_clock("-10m"):
        restore("old", OLD)
    post_without("beta.test", "kept")
    saved = ["first", "kept"]
    need(within(60, lambda: gamma.texts("carol", pad) == saved), "gamma lacks it")
    restore("new", LATTICE)

    def asks() -> bool:
        return "neither is surely" in str(node.status())

    need(within(60, lambda: asks() or node.status()["unreported"] == ["beta.test"]),
         "gamma is silent")
    now = alpha.texts("alice", pad)
    return None if asks() or now == saved else f"gamma holds {saved}, but alpha chose {now}"


if __name__ == "__main__":
    main(story)
