"""A domain that 0.4.0 once restored answers 503 for 202, if a host was away at `finish-upgrade`.

The node had caught up with that host under 0.5.0. It restarts while the host is still away.

--control: the host goes away only after `finish-upgrade`.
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
    access.restore(beta, access.back_up(beta))
    beta.post("bob", pad, "caught up")
    install(beta.nodes[0], LATTICE)
    beta.post("bob", pad, "upgraded")
    time.sleep(5)
    if CONTROL:
        finish(beta.nodes[0])
    alpha.stop()
    time.sleep(15)
    if not CONTROL:
        finish(beta.nodes[0])

    def post(key: str) -> int:
        path = f"/conversations/{pad}/messages?wait=1"
        return [beta.api("bob", "POST", path, {"text": "x"}, key)[0] for _ in range(5)][-1]

    before = post("a")
    beta.stop()
    beta.start()
    after = post("b")
    return None if after == 202 else f"a held write gets {before}, and after a restart {after}"


main(story)
