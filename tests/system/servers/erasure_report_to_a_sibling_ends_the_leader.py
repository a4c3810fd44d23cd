"""The report of an erasure that is too large for a message between siblings ends the leader.

A conversation has had participants of 65,250 domains with long names, which is within the limit.
Ann erases it through a node that does not lead, and then asks how it stands. Each answer ends the
leader that sends it. The control has 63,000 domains.
"""

import time

import rig as harness
from editors import Editor, long_domain
from rig import CONTROL, Rig, main, need

harness.OPTIONS = harness.OPTIONS.replace("-Xmx768m", "-Xmx1536m")


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    alpha.add("ann")
    pad = alpha.create("ann", "pad")
    ann = Editor(alpha, "ann", pad)
    guests: list[str] = []
    for first in range(0, 63_000 if CONTROL else 65_250, 450):
        gone, guests = guests, [f"x@{long_domain(n)}" for n in range(first, first + 450)]
        answer = ann.submit(*({"set_participant": {"address": one, "role": "READER"}}
                              for one in guests), *({"remove_participant": one} for one in gone))
        if "too_large" in answer:
            return None
        need(answer == "saved", answer)
    codes = []
    for method, body in ("POST", {"confirm": pad}), ("GET", None):
        leader = alpha.leader()
        node = next(one for one in alpha.nodes if one is not leader and one.running())
        codes.append(alpha.api("ann", method, f"/conversations/{pad}/erasure", body, node=node)[0])
        time.sleep(5)
        if sum(one.running() for one in alpha.nodes) < 2:
            break
    running = [one.running() for one in alpha.nodes]
    return None if all(running) else f"the answers were {codes}, and nodes run: {running}"


main(story)
