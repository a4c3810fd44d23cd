"""After `finish-upgrade`, a split domain's quota leaves out what 0.4.0 stored in other shards.

--control: the first file is uploaded after the upgrade too.
"""

import os

from rig import CONTROL, Rig, main, release
from shards import allow_splits, split
from upgrades import upgrade


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1, release("0.4.0")), rig.domain("beta.test", 1)
    allow_splits(alpha)
    config = alpha.nodes[0].config
    config.write_text(config.read_text() + "[files]\naccount_mib = 4\n")
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    pads = alpha.create("ann", "pad"), beta.create("bob", "pad", "ann@alpha.test")
    alpha.post("ann", pads[1], "hello")
    split(alpha, 0)

    def upload(pad: str) -> int:
        path = f"/conversations/{pad}/files?name=f"
        return alpha.ask("ann", "POST", path, os.urandom(3 << 20))[0]

    if CONTROL:
        upgrade(alpha)
    first = upload(pads[0])
    if not CONTROL:
        upgrade(alpha)
    got = first, upload(pads[1])
    return None if got == (201, 413) else f"two files of 3 MiB under a quota of 4 get {got}"


main(story)
