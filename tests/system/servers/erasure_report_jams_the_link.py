"""A look at the erasure dialog of one conversation stops all traffic from its host to that domain.

Bob, an editor at beta, adds readers of 22,000 domains with long names. The limit is 65,536. He
then asks what erasing his own message would do. The host's answer names every domain, and is
larger than any frame. The host sends it again for ever, and the link waits behind it. So Bea's
writes to another conversation are no longer answered. The control has 15,000 domains.
"""

import time

from editors import Editor, long_domain
from rig import CONTROL, Rig, main, need, until, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 3), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    beta.add("bea")
    pad = alpha.create("ann", "pad", "bob@beta.test")
    other = alpha.create("ann", "other", "bea@beta.test")
    mine = beta.post("bob", pad, "mine")["message"]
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
    code, _ = beta.api("bob", "GET", f"/conversations/{pad}/erasure/messages?messages={mine}")
    began = time.monotonic()
    alpha.post("ann", other, "news")
    saved = within(90, lambda: beta.api("bea", "POST", f"/conversations/{other}/messages",
                                        {"text": "after"}, key="after")[0] == 201)
    took = time.monotonic() - began
    if not saved or took > 10:
        return (f"Bob got {code}. After {took:.0f} s Bea's write elsewhere is saved: {saved}, "
                f"and she reads {beta.texts('bea', other)}")
    return None if code in (200, 413) else f"Bob got {code}"


main(story)
