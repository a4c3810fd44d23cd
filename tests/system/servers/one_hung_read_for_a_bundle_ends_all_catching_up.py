"""One read hangs at a host's leader, and a peer that returns never catches up.

Beta is away while Ann posts in 40 conversations. When it returns, one place in one of the leader's
tables hangs for whoever reads it. The host's other two nodes are well, so Beta must catch up.
Nobody opens the conversations meanwhile.

--control: no place hangs. --old: Beta runs the last release, which asks for no bundles.

Tags: known issue
"""

import os
import sys
import time

import links
from hung_read import HungRead
from records import heads
from rig import CONTROL, LATTICE, Rig, each, main, need, release, until, within

OLD = "--old" in sys.argv


def story(rig: Rig) -> str | None:
    # The first read of a table for the peer's history, on whichever thread makes it.
    bad = HungRead(rig, '!strncmp(thread, "loop", 4)' if OLD else '!strncmp(thread, "encoder", 7)')
    alpha = rig.domain("alpha.test", 3)
    beta = rig.domain("beta.test", 1, release("0.5.0") if OLD else LATTICE)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    pads = [alpha.create("ann", f"pad{n}", "bob@beta.test") for n in range(40)]
    until("Beta has them", lambda: heads(beta.nodes[0]) == heads(alpha.serving()))
    links.cut(rig, beta)
    each(lambda pad: alpha.post("ann", pad, links.text(9000)), pads)
    expected = heads(alpha.serving())
    time.sleep(12)  # Until it is stored. The files then push it out of memory.
    files = f"/conversations/{alpha.create('ann', 'files')}/files?name=a"
    each(lambda _: alpha.save("ann", "POST", files, os.urandom(4 << 20)), range(20))
    time.sleep(5)
    alpha.stop()
    alpha.start()
    time.sleep(5)

    victim = alpha.leader()
    if not CONTROL:
        bad.lie_in_wait(victim)
    links.mend(rig, beta)
    if within(75, lambda: heads(beta.nodes[0]) == expected, 1):
        need(CONTROL or bad.is_met(), "no read was caught")
        return None
    need(bad.is_met(), "no read was caught")
    lag = beta.nodes[0].status()["peers"][0]["missing"]
    print(victim.cli("status", check=False)[1])
    return (f"after 75 s Beta still lacks history of {lag} conversations. The host's node is "
            f"ready: {victim.ready()}, and leads: {alpha.leader() is victim}")


main(story)
