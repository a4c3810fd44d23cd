"""After a second restore from one backup, a block that has always stood lets invitations in.

Bob blocks Ann, and beta is backed up. It is restored, with its old data in place, and later
restored from that backup again. While it is down for that, Ann invites Bob.

Right: he is shown nothing. Wrong: he reads her conversations, though he still lists the block.

--control: it is restored only once. --split: beta has several shards.
--deleted: one node has lost its store and log. --twice: the last restore is repeated.
"""

import shutil
import sys
import time

import shards
from access import back_up, restore
from rig import CONTROL, Rig, main, need


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 3)
    shards.allow_splits(beta)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    for shard in (0, 1) if "--split" in sys.argv else ():
        shards.split(beta, shard)
    beta.save("bob", "PUT", "/blocks/ann@alpha.test")
    backup = back_up(beta)
    if not CONTROL:
        restore(beta, backup)
    beta.create("bob", "own")
    beta.stop()
    pads = [alpha.create("ann", f"pad{n}", "bob@beta.test") for n in range(6)]
    for part in ("store", "log") if "--deleted" in sys.argv else ():
        shutil.rmtree(beta.nodes[0].data / part)
    for node in beta.nodes if "--twice" in sys.argv else ():
        node.cli("restore", backup, "--keep-tokens")
    restore(beta, backup)
    beta.create("bob", "later")
    time.sleep(15)
    need("ann@alpha.test" in str(beta.save("bob", "GET", "/blocks")), "the block is gone")
    shown = [pad for pad in pads if beta.read("bob", pad) == ["first"]]
    return f"Bob has blocked Ann all along, and is shown {shown}" if shown else None


main(story)
