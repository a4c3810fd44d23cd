"""A lagging node of three is restored as a domain of one, and a lifted block takes its owner out.

The backup has Bob's block of Ann. Node 0 stops. Bob lifts the block, and reads a conversation to
which she adds him. The other two machines are lost, so node 0 is restored to run alone.

--control: it is restored as one of three, beside two empty ones.
"""

import shutil

import access
from rig import CONTROL, Rig, main, need, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 3)
    first = beta.nodes[0]
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    beta.save("bob", "PUT", "/blocks/ann@alpha.test")
    backup = access.back_up(beta)
    beta.save("bob", "GET", "/blocks", node=first)
    first.stop()
    beta.save("bob", "DELETE", "/blocks/ann@alpha.test")
    pad = alpha.create("ann", "pad", "bob@beta.test")
    need(within(30, lambda: beta.read("bob", pad) == ["first"]), "Bob does not read it")
    beta.stop()
    for node in beta.nodes[1:]:
        shutil.rmtree(node.data)
    if not CONTROL:
        first.config.write_text("[[nodes]]".join(first.config.read_text().split("[[nodes]]")[:2]))
        beta.nodes = [first]
    access.restore(beta, backup)
    if within(25, lambda: "bob" not in access.roles(alpha, "ann", pad)):
        return f"Bob's server has left in his name, and he gets {beta.read('bob', pad)}"
    need(beta.read("bob", pad) == ["first"], "it is not back")
    return None


main(story)
