"""Two nodes of three have their old data, one from before the backup, and a block stops nothing.

Node 2 stops. Bob, who blocks Ann, is backed up. Node 0 loses its disk, and Ann adds him while the
domain is down. Node 1 has all that was saved, since node 2 was away.

--control: node 2 stops just after the backup.
"""

import shutil

import access
from rig import CONTROL, Rig, main, need, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 3)
    last = beta.nodes[2]
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    beta.save("bob", "PUT", "/blocks/ann@alpha.test")
    beta.save("bob", "GET", "/blocks", node=last)
    if not CONTROL:
        last.stop()
    beta.add("cat")
    backup = access.back_up(beta)
    beta.add("dan")
    if CONTROL:
        beta.save("dan", "GET", "/blocks", node=last)
        last.stop()
    beta.add("eve")
    beta.stop()
    shutil.rmtree(beta.nodes[0].data)
    pad = alpha.create("ann", "pad", "bob@beta.test")
    access.restore(beta, backup)
    left = within(25, lambda: "bob" not in access.roles(alpha, "ann", pad))
    if (shown := beta.read("bob", pad)) == ["first"]:
        return "Bob blocks Ann, and is shown the conversation to which she then added him"
    need(left, f"he is still listed, and gets {shown}")
    return None


main(story)
