"""A domain that 0.4.0 once restored answers 503 in place of 202 after its upgrade.

It had long caught up with the host. The upgrade is finished while the host is up, and the node then
restarts while the relay is down. In the control it was never restored.
"""

import time

import access
from rig import CONTROL, LATTICE, Rig, main, release
from upgrades import finish, install


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1, release("0.4.0"))
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    pad = alpha.create("ann", "pad", "bob@beta.test")
    if not CONTROL:
        access.restore(beta, access.back_up(beta))
    beta.post("bob", pad, "caught up")
    install(beta.nodes[0], LATTICE)
    beta.post("bob", pad, "upgraded")
    finish(beta.nodes[0])
    beta.post("bob", pad, "finished")
    time.sleep(15)
    beta.stop()
    rig.relay.stop()
    beta.start()
    answers = [beta.api("bob", "POST", f"/conversations/{pad}/messages?wait=3", {"text": "x"}, "k")
               for _ in range(5)]
    return None if answers[-1][0] == 202 else f"a write that is held gets {answers[-1]}"


main(story)
