"""A domain says `erased` while one of its nodes has the text in a set-aside folder.

Each node was once repaired with `replace-node`. A fourth is added in another zone, and the only
shard's copy moves to it. A conversation is erased, and the operator deletes each folder that
`scrub --status` names. Once the domain says `erased`, no node may have the text. The control adds
the node in the same zone, so that no copy moves. """

import re
import shutil

from erasing import SECRET, on_disks, state
from rig import CONTROL, Rig, main, need, until, within
from shards import add_node


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    for node in alpha.nodes:
        node.config.write_text('zone = "a"\n' + node.config.read_text())
    rig.federate()
    alpha.add("ann")
    pad = alpha.create("ann", "pad")
    alpha.post("ann", pad, f"it is {SECRET}")
    for node in alpha.nodes:
        node.stop()
        node.cli("replace-node")
        node.start()
        until("it has rebuilt", alpha.serves)

    def has_moved() -> bool:
        code, found = alpha.serving().admin("GET", "/nodes")
        return code == 200 and 3 in found["shards"][0]["nodes"] and "move" not in found["shards"][0]

    add_node(rig, alpha, 3, "--zone", "a" if CONTROL else "b")
    need(within(90, lambda: alpha.serves() and (CONTROL or has_moved())), "the copy did not move")

    def is_erased() -> bool:
        said = alpha.serving().cli("scrub", "--status", check=False)[1]
        for folder in re.findall(r"/\S*/set-aside-[^\s,]*", said):
            shutil.rmtree(folder, ignore_errors=True)
        return state(alpha, pad) == "erased"

    alpha.serving().cli("erase", pad, "--yes")
    need(within(90, is_erased, 1), "it is not erased")
    said = alpha.serving().cli("scrub", "--status", check=False)
    found = on_disks(alpha, restart=False)
    return found and f"it says 'erased' and {said}, but: {found}"


main(story)
