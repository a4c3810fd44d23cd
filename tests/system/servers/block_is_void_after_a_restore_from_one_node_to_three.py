"""A lone node is restored as three, with its data in place, and a standing block stops nothing.

Bob blocks Ann. His server is backed up and stopped, and Ann adds him meanwhile. Its data is all
there is, and cannot have lagged.

--control: it is restored as one node. --old: all runs 0.4.0.
"""

import sys

import access
from rig import CONTROL, LATTICE, Rig, main, need, release, within


def story(rig: Rig) -> str | None:
    launcher = release("0.4.0") if "--old" in sys.argv else LATTICE
    alpha, beta = rig.domain("alpha.test", 1, launcher), rig.domain("beta.test", 3, launcher)
    first, others = beta.nodes[0], beta.nodes[1:]
    three = first.config.read_text()
    first.config.write_text("[[nodes]]".join(three.split("[[nodes]]")[:2]))
    beta.nodes = [first]
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    beta.save("bob", "PUT", "/blocks/ann@alpha.test")
    backup = access.back_up(beta)
    beta.stop()
    pad = alpha.create("ann", "pad", "bob@beta.test")
    if not CONTROL:
        first.config.write_text(three)
        beta.nodes += others
    access.restore(beta, backup)
    left = within(30, lambda: "bob" not in access.roles(alpha, "ann", pad))
    shown = beta.read("bob", pad)
    if shown == ["first"]:
        return f"Bob is shown Ann's conversation, and blocks {beta.ask('bob', 'GET', '/blocks')}"
    need(left, f"he is still listed, and gets {shown}")
    return None


main(story)
