"""One read of a stored file hangs at the leader, and no file crosses to or from any peer again.

One place in one of the leader's tables hangs for whoever reads it, and Ann's download meets it.
Afterwards she and Bob, of another domain, each attach a new small file. Ann uses a healthy node.
With --control no place hangs.
"""

import os
import time

from hung_read import HungRead
from rig import CONTROL, Rig, each, main, need, within

SECONDS = 90


def story(rig: Rig) -> str | None:
    bad = HungRead(rig, 'n >= 65536 && n < 140000 && strncmp(thread, "rocksdb", 7)')
    alpha, beta = rig.domain("alpha.test", 3), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    old = f"/conversations/{alpha.create('ann', 'old')}/files"
    digest = alpha.save("ann", "POST", old + "?name=a", os.urandom(1 << 20))["digest"]
    each(lambda _: alpha.save("ann", "POST", old + "?name=a", os.urandom(4 << 20)), range(20))
    time.sleep(5)
    alpha.stop()
    alpha.start()
    talk = alpha.create("ann", "talk", "bob@beta.test")
    path = "/conversations/" + talk
    beta.save("bob", "GET", path)
    victim = alpha.leader()
    healthy = next(node for node in alpha.nodes if node is not victim)
    if not CONTROL:
        bad.lie_in_wait(victim)
    print("The download:", alpha.api("ann", "GET", f"{old}/{digest}", node=victim)[0])
    need(CONTROL or bad.is_met(), "no read was caught")
    anns = alpha.save("ann", "POST", path + "/files?name=a", b"from Ann", healthy)
    alpha.save("ann", "POST", path + "/messages", {"spans": [anns["span"]]}, healthy)
    bobs = beta.save("bob", "POST", path + "/files?name=b", b"from Bob")
    beta.save("bob", "POST", path + "/messages", {"spans": [bobs["span"]]})

    def downloads() -> list[tuple[int, object]]:
        return [alpha.api("ann", "GET", f"{path}/files/{bobs['digest']}?wait=3", node=healthy),
                beta.api("bob", "GET", f"{path}/files/{anns['digest']}?wait=3")]

    if within(SECONDS, lambda: [code for code, _ in downloads()] == [200, 200]):
        return None
    print("An upload there:", alpha.api("ann", "POST", path + "/files?name=c", b"c", node=victim))
    print(healthy.cli("status", check=False), healthy.cli("may-stop", check=False))
    return (f"after {SECONDS} s the node is ready: {victim.ready()}, leads: "
            f"{alpha.leader() is victim}, and the downloads get {downloads()}")


main(story)
