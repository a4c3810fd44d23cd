"""`finish-upgrade` at an added node says that it is done, though the other nodes are older.

Node 3 has no copy of the root, and is upgraded first. In the control node 0 is upgraded too, and
the command is given there.
"""

import shards
from rig import CONTROL, LAST_RELEASE, LATTICE, Rig, main, need, release, within
from upgrades import finish, install


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3, release(LAST_RELEASE))
    rig.federate()
    alpha.add("ann")
    asked = shards.add_node(rig, alpha, 3)
    need(within(120, alpha.serves), "node 3 does not serve")
    if CONTROL:
        install(asked := alpha.nodes[0], LATTICE)
    code, said = finish(asked, check=False)
    status = asked.admin("POST", "/finish-upgrade")[0]
    print(asked.cli("status", check=False)[1])
    if code == 0 or status != 409:
        return (f"with older nodes the API answers {status}, and the command exits {code}"
                f" with {said!r}")
    return None


main(story)
