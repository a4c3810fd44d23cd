"""A lifted block that a restore brings back takes its owner out, if his role changes meanwhile.

The backup has Bob's block of Ann. He lifts it, is added by her, and writes. His domain is restored
while the relay is down, and she makes him an owner. In the control she only posts.
"""

import access
from rig import CONTROL, Rig, main, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    beta.save("bob", "PUT", "/blocks/ann@alpha.test")
    backup = access.back_up(beta)
    beta.save("bob", "DELETE", "/blocks/ann@alpha.test")
    pad = alpha.create("ann", "pad", "bob@beta.test")
    beta.post("bob", pad, "mine")
    rig.relay.stop()
    access.restore(beta, backup)
    beta.add("cat")
    alpha.post("ann", pad, "news")
    if not CONTROL:
        access.give(alpha, "ann", pad, "bob@beta.test", "owner")
    rig.relay.start()
    if within(20, lambda: "bob" not in access.roles(alpha, "ann", pad)):
        return f"Bob's server has left in his name, and he gets {beta.read('bob', pad)}"
    texts = beta.read("bob", pad)
    return None if texts == ["first", "mine", "news"] else f"Bob gets {texts}"


main(story)
