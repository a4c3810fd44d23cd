"""A lifted block takes its owner out after a restore, if the only old data is a lagging node's.

The backup has Bob's block of Ann. Node 2 stops. Bob lifts the block, and reads a conversation to
which she adds him. Nodes 0 and 1 lose their disks, and the domain is restored.

--control: node 2 loses its disk too.
"""

import shutil

import access
from rig import CONTROL, Rig, main, need, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 3)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    beta.save("bob", "PUT", "/blocks/ann@alpha.test")
    backup = access.back_up(beta)
    beta.save("bob", "GET", "/blocks", node=beta.nodes[2])
    beta.nodes[2].stop()
    beta.save("bob", "DELETE", "/blocks/ann@alpha.test")
    pad = alpha.create("ann", "pad", "bob@beta.test")
    need(beta.read("bob", pad) == ["first"], "Bob does not read it")
    beta.stop()
    for node in beta.nodes[:3 if CONTROL else 2]:
        shutil.rmtree(node.data)
    access.restore(beta, backup)
    if within(25, lambda: "bob" not in access.roles(alpha, "ann", pad)):
        return f"Bob's server has left in his name, and he gets {beta.read('bob', pad)}"
    need(beta.read("bob", pad) == ["first"], "it is not back")
    return None


main(story)
