"""`lattice scrub --status` says "Every node is scrubbed" while erased text is on every disk.

A conversation is erased soon after an earlier scrub, so its own has to wait, for a minute to a
day. The domain says `erasing`, and the guide says that `scrub --status` tells what is in the way.
It must not exit 0 while the text is still there. The control has the scrub done first. """

import time

from erasing import SECRET, await_state, kinds, on_disks, state
from rig import CONTROL, Rig, main


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    alpha.add("ann")
    node = alpha.nodes[0]
    other, pad = alpha.create("ann", "other"), alpha.create("ann", "pad")
    alpha.post("ann", pad, f"it is {SECRET}")
    node.cli("erase", other, "--yes")
    await_state(alpha, other, "erased")

    node.cli("erase", pad, "--yes")
    await_state(alpha, pad, "erasing", "erased")
    if CONTROL:
        node.cli("scrub")
    time.sleep(10)
    code, said = node.cli("scrub", "--status", check=False)
    stands, found = state(alpha, pad), kinds(on_disks(alpha, restart=False))
    if code == 0 and found:
        return f"it exits 0 with {said!r}, while the domain is {stands} and has the text in {found}"
    return None


main(story)
