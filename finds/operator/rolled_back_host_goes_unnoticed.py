"""A follower does not notice that its host's disk went back to a snapshot.

Alpha's data folder is copied, and put back after beta has got later posts. While beta is away,
alpha saves another post at the same version of a conversation that then stays quiet. Beta must
stop its copy. The control uses `restore` and `end-recovery` instead of the copy.
"""

import shutil
import time

from rig import CONTROL, Rig, main, need, within


def story(rig: Rig) -> str | None:
    alpha, beta = (rig.domain(name + ".test", 1) for name in ("alpha", "beta"))
    rig.federate()
    alpha.add("alice")
    beta.add("bob")
    node, snapshot = alpha.nodes[0], rig.folder / "snapshot"
    pad, busy = (alpha.create("alice", name, "bob@beta.test") for name in ("pad", "busy"))
    node.cli("backup", rig.folder / "backup")
    alpha.stop()
    shutil.copytree(node.data, snapshot)
    alpha.start()
    for number in range(100):
        alpha.post("alice", busy, str(number))
    alpha.post("alice", pad, "lost")
    need(within(30, lambda: beta.texts("bob", pad) == ["first", "lost"]), "beta lacks the post")
    time.sleep(5)  # Beta stores its position.
    beta.stop()
    alpha.stop()
    if CONTROL:
        node.cli("restore", rig.folder / "backup", "--keep-tokens")
    else:
        shutil.rmtree(node.data)
        shutil.copytree(snapshot, node.data)
    alpha.start()
    if CONTROL:
        node.cli("end-recovery", "--yes")
    alpha.post("alice", pad, "instead")
    beta.start()

    def stopped() -> list[str]:
        return [one["conversation"] for one in beta.nodes[0].status()["stopped"]]

    if not within(30, lambda: pad in stopped()):
        return f"alpha has {alpha.texts('alice', pad)}, and beta has stopped only {stopped()}"
    return None


if __name__ == "__main__":
    main(story)
