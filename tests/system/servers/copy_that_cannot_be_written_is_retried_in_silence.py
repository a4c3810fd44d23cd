"""A node that cannot write a moving copy tries for ever, and nothing says why.

Node 3 may write no file over 4 MB. Node 0 is drained, and its store has 30 MB.
Within a minute the drain should be over, or `lattice status` and the log name the failure.

--control: there is no limit.
"""

import os
import resource

import shards
from rig import CONTROL, Rig, main, need, within


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    alpha.add("ann")
    path = "/conversations/" + alpha.create("ann", "pad")
    for _ in range(3):
        file = alpha.save("ann", "POST", f"{path}/files?name=f", os.urandom(10 << 20))
        alpha.save("ann", "POST", f"{path}/messages", {"spans": [file["span"]]})
    shards.grow(rig, alpha, 4)
    well, new = alpha.nodes[1], alpha.nodes[3]
    if new.child and not CONTROL:
        resource.prlimit(new.child.pid, resource.RLIMIT_FSIZE, (4 << 20, 4 << 20))
    need(well.admin("POST", "/nodes/0/drain")[0] == 204, "the drain was not taken")
    if within(60, lambda: len(well.admin("GET", "/nodes")[1]["nodes"]) == 3, 1):
        return None
    code, said = well.cli("status", check=False)
    if code == 3 and "File too large" in said and "File too large" in new.log():
        print(said)
        return None
    return f"status exits {code}:\n{said}\nThe new node's log ends:\n{new.log()[-500:]}"


main(story)
