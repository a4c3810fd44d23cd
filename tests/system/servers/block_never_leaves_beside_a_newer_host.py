"""A follower whose upgrade is unfinished never leaves a blocked domain's conversation.

Bob blocks alpha.test. Ann adds him, and Cat changes his role before his server has left. The host
refuses that departure, and none follows, even after `finish-upgrade`. In the control Bob's domain
has finished first. With --old-host the host runs 0.4.0.
"""

import sys

import access
import links
from rig import CONTROL, LATTICE, Rig, each, main, release, within
from upgrades import finish, install


def story(rig: Rig) -> str | None:
    old = release("0.4.0")
    alpha = rig.domain("alpha.test", 1, old if "--old-host" in sys.argv else LATTICE)
    beta = rig.domain("beta.test", 1, old)
    rig.federate()
    each(alpha.add, ("ann", "cat"))
    beta.add("bob")
    beta.save("bob", "PUT", "/blocks/alpha.test")
    install(beta.nodes[0], LATTICE)
    if CONTROL:
        finish(beta.nodes[0])
    links.cut(rig, beta)
    pad = alpha.create("ann", "pad", "bob@beta.test", "cat@alpha.test")
    access.give(alpha, "cat", pad, "bob@beta.test", "reader")
    links.mend(rig, beta)

    def has_left() -> bool:
        return "bob" not in access.roles(alpha, "ann", pad)

    if within(20, has_left):
        return None
    finish(beta.nodes[0])
    beta.stop()
    beta.start()
    if within(25, has_left):
        return None
    leaves = beta.ask("bob", "DELETE", f"/conversations/{pad}/participants/bob@beta.test")
    return f"Bob is still listed after the upgrade, and his own departure gets {leaves}"


main(story)
