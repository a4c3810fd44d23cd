"""Erasing a conversation with very many owners ends one leader of the host after another.

It has 27,000 owners with addresses of the greatest length, all within the limits. Ann asks once to
erase it. The decision lists the owners, and is too large for a log entry. The leader ends, the call
is passed to the next, and that ends too, so the domain is down. It must be erased, or refused. In
the control they are readers.
"""

import time

from editors import Editor, long_domain
from rig import CONTROL, Rig, main, need


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    alpha.add("ann")
    pad, other = alpha.create("ann", "pad"), alpha.create("ann", "other")
    ann = Editor(alpha, "ann", pad)
    for first in range(0, 27_000, 750):
        answer = ann.submit(*({"set_participant": {"address": f"{n:064}@{long_domain(1)}",
                                                   "role": "READER" if CONTROL else "OWNER"}}
                              for n in range(first, first + 750)))
        if "too_large" in answer:
            return None
        need(answer == "saved", answer)
    code, _ = alpha.api("ann", "POST", f"/conversations/{pad}/erasure", {"confirm": pad})
    time.sleep(5)
    running = [node.running() for node in alpha.nodes]
    if not all(running) or code not in (200, 413):
        return f"the erasure got {code}, and nodes run: {running}"
    return None if alpha.read("ann", other) == ["first"] else "another conversation fails"


main(story)
