"""A lifted block that a restore brings back takes its owner out, if the host's clock is fast.

The backup has Bob's block of Ann. He lifts it, and reads a conversation to which she adds him. His
domain is restored, with its old data in place. In the control her host's clock is right.
"""

import access
from preloaded import wrong_clock
from rig import Rig, main, need, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    alpha.trust(beta)
    beta.trust(alpha)
    rig.relay.start()
    beta.start()
    with wrong_clock("+120"):
        alpha.start()
    alpha.add("ann")
    beta.add("bob")
    beta.save("bob", "PUT", "/blocks/ann@alpha.test")
    backup = access.back_up(beta)
    beta.save("bob", "DELETE", "/blocks/ann@alpha.test")
    pad = alpha.create("ann", "pad", "bob@beta.test")
    need(beta.read("bob", pad) == ["first"], "Bob does not read it")
    access.restore(beta, backup)
    if within(15, lambda: "bob" not in access.roles(alpha, "ann", pad)):
        return f"Bob's server has left in his name, and he gets {beta.read('bob', pad)}"
    return None


main(story)
