"""One node that starts on its folder from an earlier setup of the domain overrules the other two.

A domain is tried out, emptied and started afresh. Later node 0 starts on its folder from the trial
(an old volume, or an old `data` line). The other two disks are intact. In the control, the old
folder is an early copy from the present setup.
"""

import shutil
import time

from rig import CONTROL, Rig, main, within


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    first, second, _ = alpha.nodes
    old = rig.folder / "old"
    rig.federate()
    alpha.add("alice")
    trial = alpha.create("alice", "trial")
    for number in range(40):
        alpha.post("alice", trial, f"trial {number}")
    alpha.stop()
    alpha.start()
    alpha.post("alice", trial, "after a restart")
    alpha.stop()
    shutil.copytree(first.data, old)
    if not CONTROL:
        for node in alpha.nodes:
            shutil.rmtree(node.data)
    alpha.start()
    alpha.add("alice")
    pad = alpha.create("alice", "pad")
    alpha.post("alice", pad, "saved for good")
    first.stop()
    shutil.rmtree(first.data)
    old.rename(first.data)
    first.start()
    within(40, lambda: alpha.serves() or not first.running())
    for _ in range(15):
        time.sleep(1)
        for node in alpha.nodes[1:]:
            if not node.running():
                print(node.config.stem, "has died, and starts again as under systemd")
                node.start()
    within(20, lambda: alpha.serves() or not first.running())
    print("states:", [node.status().get("state") for node in alpha.nodes])
    seen = [alpha.texts("alice", pad, node) for node in alpha.nodes]
    print("nodes serve:", seen, "; lattice status exits", second.cli("status", check=False)[0])
    print("the trial's conversation:",
          [alpha.api("alice", "GET", f"/conversations/{trial}", node=n)[0] for n in alpha.nodes])
    right = ["first", "saved for good"]
    if seen[0] not in (right, 0, 503) or seen[1:] != [right, right]:
        return "one old folder made the domain lose or deny a saved conversation"
    return None


if __name__ == "__main__":
    main(story)
