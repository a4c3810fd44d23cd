"""A restored follower calls a saved write held, though a repeat must get the first answer or 503.

In the control the host can be reached.
"""

import access
from rig import CONTROL, Rig, main, need


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    path = "/conversations/" + alpha.create("ann", "pad", "bob@beta.test")
    beta.save("bob", "GET", path)
    backup = access.back_up(beta)
    first = beta.ask("bob", "POST", path + "/messages", {"text": "mine"}, "key")
    need(first[0] == 201, f"the post got {first}")
    if not CONTROL:
        alpha.stop()
    access.restore(beta, backup)
    again = beta.api("bob", "POST", path + "/messages?wait=8", {"text": "mine"}, "key")
    return None if again == first or again[0] == 503 else f"after {first}, a repeat got {again}"


main(story)
