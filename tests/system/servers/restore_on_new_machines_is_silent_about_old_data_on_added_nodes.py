"""`restore` on new machines does not say that only the added nodes have the old data.

The first three nodes are drained, and a backup is taken. Zed is then disabled, and Will removed.
The domain is restored on three new machines, as docs/growing.md says. The operator copies an added
node's folder in if any `restore` says so.

Right: Zed and Will stay out. Wrong: nothing is said, and both read again.

--control: the first three nodes still have their folders.
"""

import shutil

from rig import CONTROL, Rig, each, main
from shards import grow


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    each(alpha.add, ["ann", "will", "zed"])
    pad = alpha.create("ann", "pad", "will@alpha.test", "zed@alpha.test")
    grow(rig, alpha, 6)
    first, added = alpha.nodes[:3], alpha.nodes[3:]
    for number, node in enumerate(first):
        added[0].cli("nodes", "drain", number)
        node.stop()
        if not CONTROL:
            shutil.rmtree(node.data)
    added[0].cli("backup", backup := rig.folder / "backup")
    alpha.save("ann", "DELETE", f"/conversations/{pad}/participants/will@alpha.test")
    added[0].cli("accounts", "disable", "zed")
    alpha.stop()
    alpha.nodes = first
    said: list[str] = []

    def restore() -> None:
        words = "restore", backup, "--keep-tokens", "--others-are-off"
        each(lambda node: said.append(node.cli(*words)[1]), first)

    restore()
    if "set-aside-NAME" in str(said):
        shutil.copytree(added[0].data, first[0].data / "set-aside-node3")
        restore()
    alpha.start()
    alpha.post("ann", pad, "secret")
    got = {user: alpha.read(user, pad) for user in ("will", "zed")}
    return f"they read {got}, and restore said: {said[0]}" if "secret" in str(got) else None


main(story)
