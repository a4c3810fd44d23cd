"""The disks of a drained node and of a stopped one both lag, and a lifted block removes a reader.

The backup has Bob's block of Ann. Node 0 dies, and node 3 takes its place. Node 1 stops. Bob lifts
the block, and reads a conversation to which she adds him. Nodes 2 and 3 lose their disks.

--control: node 0's disk is lost too.
"""

import shutil
import signal

import access
import shards
from rig import CONTROL, Rig, main, need, until, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 3)
    first, second, third = beta.nodes
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    beta.save("bob", "PUT", "/blocks/ann@alpha.test")
    backup = access.back_up(beta)
    added = shards.add_node(rig, beta, 3)
    rig.also_stop.callback(added.stop, signal.SIGKILL)
    until("node 3 serves", beta.serves)
    first.stop(signal.SIGKILL)
    third.cli("nodes", "drain", 0)
    second.stop()
    beta.save("bob", "DELETE", "/blocks/ann@alpha.test")
    pad = alpha.create("ann", "pad", "bob@beta.test")
    need(within(30, lambda: beta.read("bob", pad) == ["first"]), "Bob does not read it")
    beta.stop()
    beta.nodes.remove(added)
    for node in [third, added, *([first] if CONTROL else [])]:
        shutil.rmtree(node.data)
    access.restore(beta, backup)
    if within(25, lambda: "bob" not in access.roles(alpha, "ann", pad)):
        return f"Bob's server has left in his name, and he gets {beta.read('bob', pad)}"
    need(beta.read("bob", pad) == ["first"], "it is not back")
    return None


main(story)
