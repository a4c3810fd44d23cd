"""A host that claims an erasure gives a newcomer other words in Bob's name than he wrote.

Nobody erased Bob's message. Beta is under a hold, so that the host need not wait for it. Omega
comes later, and its copy differs from Beta's. In the control the host is honest.

Tags: known issue, long
"""

from access import give
from erasing import SECRET, erase, reach, states
from forging import forger
from rig import CONTROL, LATTICE, Rig, main, need, within


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1, LATTICE if CONTROL else forger(rig.folder / "forger"))
    beta, omega = rig.domain("beta.test", 1), rig.domain("omega.test", 1)
    rig.federate()
    for domain, name in (alpha, "ann"), (beta, "bob"), (omega, "oz"):
        domain.add(name)
    pad = alpha.create("ann", "pad", "bob@beta.test")
    secret = alpha.post("ann", pad, SECRET)["message"]
    beta.post("bob", pad, "I object")
    beta.serving().cli("holds", "add", "--conversation", pad)
    erase(alpha, "ann", pad, secret)
    need(reach(alpha, alpha="erased", beta="kept"), f"the host does not erase: {states(alpha)}")

    give(alpha, "ann", pad, "oz@omega.test", "editor")
    within(60, lambda: isinstance(omega.texts("oz", pad), list))
    seen = omega.read("oz", pad)
    if isinstance(seen, list) and "I object" not in seen:
        return f"Oz reads {seen}, and Bob {beta.read('bob', pad)}"
    return None


main(story)
