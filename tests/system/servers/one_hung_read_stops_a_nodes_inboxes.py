"""An inbox meets one hung read in a large store, and nobody gets an inbox at that node again.

The store is larger than the heap, so other threads read ahead. One place in one table then hangs
for whoever reads it. Bob's inbox meets it, and Ann, who has no part in it, asks for hers.
With --control no place hangs.

Tags: long, known issue
"""

import os
import time

import rig as harness
from hung_read import HungRead
from rig import CONTROL, Rig, each, main, need, within


def story(rig: Rig) -> str | None:
    harness.OPTIONS = harness.OPTIONS.replace("-Xmx768m", "-Xmx256m").replace(
        "-XX:TieredStopAtLevel=1", "")
    bad = HungRead(rig, '!strcmp(thread, "reader")')
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    alpha.add("ann")
    alpha.add("bob")
    each(lambda n: alpha.post("bob", alpha.create("bob", f"old{n}"), os.urandom(9000).hex()),
         range(25))
    warm = alpha.create("ann", "warm")
    files = f"/conversations/{alpha.create('ann', 'files')}/files?name=a"
    each(lambda _: need(alpha.ask("ann", "POST", files, os.urandom(4 << 20))[0] == 201,
                        "an upload failed"), range(76))
    time.sleep(90)  # Until the index is on disk, each start reads every conversation.
    alpha.stop()
    alpha.start()
    alpha.post("ann", warm, "before")
    victim = alpha.leader()
    need(alpha.ask("ann", "GET", "/conversations", node=victim)[0] == 200, "Ann has no inbox")
    if not CONTROL:
        bad.lie_in_wait(victim)
    print("Bob:", alpha.api("bob", "GET", "/conversations", node=victim)[0])
    need(CONTROL or bad.is_met(), "no read was caught")
    time.sleep(5)

    def inbox() -> int:
        return alpha.api("ann", "GET", "/conversations", node=victim)[0]

    if within(70, lambda: inbox() == 200 or not victim.ready()):
        return None
    return (f"Ann's inbox still gets {inbox()}, the node is ready, and status exits "
            f"{victim.cli('status', check=False)[0]}")


main(story)
