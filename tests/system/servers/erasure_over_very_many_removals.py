"""An editor makes a message unerasable, by 130,000 deltas that each remove somebody.

Each removal ends a blank segment, and the host's plan has a hash for each segment. With all of
them it fits no frame, so no member erases. Beta stays throughout, and gamma leaves near the end.
The control has 1,000 removals.

Tags: long
"""

import time

from editors import Editor
from erasing import SECRET, all_say_erased, erase, on_disks, states, verified
from rig import CONTROL, Rig, main, need, within

BATCH = 500


def story(rig: Rig) -> str | None:
    alpha, beta, gamma = (rig.domain(f"{name}.test", 1) for name in ("alpha", "beta", "gamma"))
    rig.federate()
    for domain, name in (alpha, "ann"), (alpha, "mal"), (beta, "bob"), (gamma, "gil"):
        domain.add(name)
    pad = alpha.create("ann", "pad", "mal@alpha.test", "bob@beta.test", "gil@gamma.test")
    secret = alpha.post("ann", pad, SECRET)["message"]
    mal, removal = Editor(alpha, "mal", pad), {"remove_participant": "nobody@alpha.test"}
    for _ in range(2 if CONTROL else 260):
        mal.socket.send(*(mal.writer.submit(removal) for _ in range(BATCH - 1)))
        need(mal.submit(removal) == "saved", "a removal is not saved")
    alpha.post("ann", pad, "last")
    need(within(300, lambda: all("last" in str(texts) for texts in (
        beta.texts("bob", pad), gamma.texts("gil", pad)))), "the members lag")
    alpha.save("ann", "DELETE", f"/conversations/{pad}/participants/gil@gamma.test")
    alpha.post("ann", pad, "without Gil")
    time.sleep(2)

    need(erase(alpha, "ann", pad, secret)[0] == 200, "the erasure is refused")
    if not all_say_erased(alpha, beta, gamma, seconds=300):
        return f"the domains stand at {states(alpha)}"
    beta.post("bob", pad, "after")
    for domain in alpha, beta, gamma:
        if "is intact" not in (said := verified(domain, pad)):
            return f"{domain.name}: {said}"
    return "".join(on_disks(domain, restart=False) for domain in (alpha, beta, gamma)) or None


main(story)
