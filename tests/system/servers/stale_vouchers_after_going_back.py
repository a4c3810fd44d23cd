"""Vouchers from before a return to the last release let one old disk lose a saved edit.

Two nodes try this release and go back. An edit is then saved while the second is stopped. The third
dies, the first gets an old disk, and both are upgraded again. They must wait for the third, which
alone has the edit. In the control, their machines reboot in between.

Tags: quick
"""

import shutil
import signal

from rig import CONTROL, LAST_RELEASE, LATTICE, Rig, main, need, release, within
from upgrades import install

OLD = release(LAST_RELEASE)


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3, OLD)
    rig.federate()
    alpha.add("alice")
    pad = alpha.create("alice", "pad")
    first, second, third = alpha.nodes
    pair = [first, second]

    def start_pair(launcher: str) -> None:
        for node in pair:
            node.launcher = launcher
            node.start()

    for node in pair:
        install(node, LATTICE)
    for node in pair:
        node.stop()
        if CONTROL:
            node.lose_power()
    start_pair(OLD)
    need(within(90, alpha.serves), "the last release does not serve")
    first.stop()
    shutil.copytree(first.data, rig.folder / "old")
    first.start()
    need(within(90, alpha.serves), "the three do not serve")

    second.stop()
    alpha.post("alice", pad, "saved", first)
    third.stop(signal.SIGKILL)
    first.stop(signal.SIGKILL)
    for part in ["log", "store"]:
        shutil.rmtree(first.data / part)
        shutil.copytree(rig.folder / "old" / part, first.data / part)
    start_pair(LATTICE)
    waiting = "waiting to hear from node 2"
    need(within(60, lambda: first.ready() or first.status().get("state") == waiting),
         "the first node neither serves nor waits")
    third.start()
    need(within(90, lambda: first.ready() and second.ready()), "the two do not serve")
    shown = [alpha.read("alice", pad, node) for node in pair]
    return None if shown == [["first", "saved"]] * 2 else f"a saved edit is gone: {shown}"


if __name__ == "__main__":
    main(story)
