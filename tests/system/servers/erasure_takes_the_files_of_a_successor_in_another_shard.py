"""An erasure destroys the files of a saved successor that is in another shard, or never ends.

Ann continues four conversations, each with 20 MB of files, and erases each at once. Their names
put some successors beside their origin and some apart. In the control she first downloads."""

import os
import time

from rig import CONTROL, Rig, main, need, within
from shards import split


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    alpha.add("ann")
    split(alpha, 0)
    split(alpha, 1)
    node, paths = alpha.nodes[0], []
    for i in range(4):
        pad = alpha.create("ann", f"pad{i}")
        path = f"/conversations/{pad}"
        file = alpha.save("ann", "POST", f"{path}/files?name=a.bin", os.urandom(20_000_000))
        alpha.save("ann", "POST", f"{path}/messages", {"spans": [file["span"]]})
        alpha.save("ann", "POST", f"{path}/successor", {"name": f"next{i}"})
        paths.append(f"/conversations/alpha.test/next{i}/files/{file['digest']}")
        need(not CONTROL or alpha.ask("ann", "GET", paths[-1])[0] == 200, "it is not copied")
        erased = alpha.ask("ann", "POST", f"{path}/erasure", {"confirm": pad})
        need(erased[0] == 200, f"the erasure was refused: {erased}")
    time.sleep(10)
    if set(got := [alpha.ask("ann", "GET", one)[0] for one in paths]) != {200}:
        return f"the successors were saved, and their files get {got}"
    if not within(120, lambda: node.cli("scrub", check=False)[0] == 0, 2):
        return f"the erasures do not end: {node.cli('scrub', '--status', check=False)}"
    return None


main(story)
