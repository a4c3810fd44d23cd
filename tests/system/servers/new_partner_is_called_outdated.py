"""A partner on this very release is said to need a newer one, and the refusal is final.

As the guide says, a program creates a conversation with Bob of beta, and makes him a contributor in
a second write. The two domains have had no conversation before. The control waits 5 s in between.

Tags: known issue
"""

import time

from rig import CONTROL, Rig, main


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    pad = alpha.create("ann", "incident", "bob@beta.test")
    time.sleep(5 if CONTROL else 0)
    call = "PUT", f"/conversations/{pad}/participants/bob@beta.test", {"role": "contributor"}, "key"
    first = alpha.ask("ann", *call)
    time.sleep(5)
    again = alpha.ask("ann", *call)
    return None if again[0] == 200 else f"the write gets {first}, and 5 s later {again[0]}"


main(story)
