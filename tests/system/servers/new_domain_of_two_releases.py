"""A new domain is started with the last release on one node, and this one on the others.

No node may stop. `lattice found` must work, or name the node, and work once that is upgraded.

--control: all three run this release.
"""

import time

from rig import CONTROL, LAST_RELEASE, LATTICE, Node, Rig, each, main, need, release, within


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    first, _, old = alpha.nodes
    old.launcher = LATTICE if CONTROL else release(LAST_RELEASE)
    rig.relay.start()
    each(Node.start, alpha.nodes)
    need(within(120, lambda: all(node.status() for node in alpha.nodes)), "they do not start")
    code, said = first.cli("found", "--wait", 10, check=False)
    print(said)
    time.sleep(10)
    if not old.running():
        return f"found says {said!r}, and node 2 stops: {old.log()[-200:]!r}"
    if code:
        need("node 2" in said, said)
        old.stop()
        old.launcher = LATTICE
        old.start()
        first.cli("found")
    return None if within(90, alpha.serves) else "the domain does not serve"


main(story)
