"""Asking for the names in one conversation jams the link from its host to that domain.

Bob, an editor at beta, adds readers of 22,000 domains with long names. The limit is 65,536. He then
calls `GET C/names`. The host's answer lists each domain that it could not ask, and is larger than
any frame. The host sends it again without end. A new conversation must still reach Bea's inbox,
and her copy of another must be live. The control has 15,000 domains.
"""

import time

from editors import Editor, long_domain
from rig import CONTROL, Rig, main, need, until, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    beta.add("bea")
    pad = alpha.create("ann", "pad", "bob@beta.test")
    other = alpha.create("ann", "other", "bea@beta.test")
    beta.post("bob", pad, "mine")
    beta.post("bea", other, "before")
    bob = Editor(beta, "bob", pad)
    for first in range(0, 15_000 if CONTROL else 22_000, 500):
        answer = bob.submit(*({"set_participant": {"address": f"x@{long_domain(n)}",
                                                   "role": "READER"}}
                              for n in range(first, first + 500)))
        if "too_large" in answer:
            return None
        need(answer == "saved", answer)
    time.sleep(10)
    until("the link is idle", lambda: beta.api(
        "bea", "POST", f"/conversations/{other}/messages?wait=1", {"text": "idle"})[0] == 201)
    code, _ = beta.api("bob", "GET", f"/conversations/{pad}/names")
    time.sleep(5)
    new = alpha.create("ann", "new", "bea@beta.test")
    invited = within(45, lambda: new in str(beta.api("bea", "GET", "/conversations")), 1)
    read = beta.ask("bea", "GET", f"/conversations/{other}")[1]
    dropped = alpha.nodes[0].log().count("Dropped a frame")
    if not invited or read["copy"]["state"] != "live" or dropped:
        return (f"Bob got {code}. Bea's inbox has the new conversation: {invited}. Her copy of "
                f"another is {read['copy']}. The host dropped {dropped} frames")
    return None if code in (200, 413) else f"Bob got {code}"


main(story)
