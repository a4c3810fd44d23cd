"""An upgraded domain's erasure of messages at a host on 0.6.0 is done, but gets 503 for ever.

Alpha hosts, and runs 0.6.0. Gus, an owner at an upgraded domain, erases Bob's messages. He must get
200. His server also repeats the request while it waits, so it takes what Bob writes seconds later.
In the control Alpha runs this release.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, LATTICE, Rig, each, main, release, until


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1, LATTICE if CONTROL else release("0.6.0"))
    gamma = rig.domain("gamma.test", 1)
    rig.federate()
    each(alpha.add, ("ann", "bob"))
    gamma.add("gus")
    pad = alpha.create("ann", "pad", "bob@alpha.test")
    alpha.save("ann", "PUT", f"/conversations/{pad}/participants/gus@gamma.test", {"role": "owner"})
    alpha.post("bob", pad, "hunter2")
    until("Gamma has it", lambda: gamma.texts("gus", pad) == ["first", "hunter2"])

    with ThreadPoolExecutor(1) as beside:
        asked = beside.submit(gamma.api, "gus", "POST", f"/conversations/{pad}/erasure/messages",
                              {"confirm": pad, "author": "bob@alpha.test"})
        until("it is erased", lambda: alpha.texts("bob", pad) == ["first", ""])
        time.sleep(3)
        alpha.post("bob", pad, "Sorry. Here is my report.")
    texts = alpha.read("bob", pad)
    if asked.result()[0] != 200 or texts != ["first", "", "Sorry. Here is my report."]:
        return f"the call got {asked.result()}, and Bob reads {texts}"
    return None


main(story)
