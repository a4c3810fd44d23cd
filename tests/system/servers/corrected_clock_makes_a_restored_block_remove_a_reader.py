"""A lifted block that a restore brings back takes its owner out, if a wrong clock was put right.

The backup has Bob's block of Ann. He lifts it, and reads a conversation to which she adds him while
her host's clock is 2 minutes fast. That is put right. His domain is restored with its old data.

--own: instead his own domain is restored with a clock that is 2 minutes slow, which is put right
before the host is reached. --lost: the same with a fast clock, and without the old data.
--control: every clock is right.
"""

import shutil
import sys

import access
from preloaded import wrong_clock
from rig import Rig, main, need, within

OWN = "-120" if "--own" in sys.argv else "+120" if "--lost" in sys.argv else ""


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    alpha.trust(beta)
    beta.trust(alpha)
    rig.relay.start()
    beta.start()
    with wrong_clock("+0" if OWN else "+120"):
        alpha.start()
    alpha.add("ann")
    beta.add("bob")
    beta.save("bob", "PUT", "/blocks/ann@alpha.test")
    backup = access.back_up(beta)
    beta.save("bob", "DELETE", "/blocks/ann@alpha.test")
    pad = alpha.create("ann", "pad", "bob@beta.test")
    need(within(30, lambda: beta.read("bob", pad) == ["first"]), "Bob does not read it")
    alpha.stop()
    beta.stop()
    if "--lost" in sys.argv:
        shutil.rmtree(beta.nodes[0].data)
    beta.nodes[0].cli("restore", backup, "--keep-tokens")
    if OWN:
        with wrong_clock(OWN):
            beta.start()
        beta.add("cat")
        beta.stop()
    beta.start()
    alpha.start()
    if within(20, lambda: "bob" not in access.roles(alpha, "ann", pad)):
        return f"Bob's server has left in his name, and he gets {beta.read('bob', pad)}"
    need(beta.read("bob", pad) == ["first"], "it is not back")
    return None


main(story)
