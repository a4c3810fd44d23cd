"""A lifted block that a restore brings back takes its owner out, if the relay delays frames.

The backup has Bob's block of Ann. He lifts it, and reads a conversation to which she adds him. His
domain is restored, with its old data in place, while frames take 15 s. Every clock is right.

--control: frames are not delayed.
"""

import time

import access
import links
from rig import CONTROL, Rig, main, need, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    beta.save("bob", "PUT", "/blocks/ann@alpha.test")
    backup = access.back_up(beta)
    beta.save("bob", "DELETE", "/blocks/ann@alpha.test")
    invited = time.monotonic()
    pad = alpha.create("ann", "pad", "bob@beta.test")
    need(beta.read("bob", pad) == ["first"], "Bob does not read it")
    links.impair(rig, [1 if CONTROL else 15_000])
    access.restore(beta, backup)
    print(f"restored {(gap := time.monotonic() - invited):.1f} s after the invitation")
    need(gap < 15, "the restore took longer than the delay")
    need(within(150, lambda: pad in str(beta.nodes[0].admin("GET", "/heads"))), "it is not back")
    if within(80, lambda: "bob" not in access.roles(alpha, "ann", pad)):
        return f"Bob's server has left in his name, and he gets {beta.read('bob', pad)}"
    return None


main(story)
