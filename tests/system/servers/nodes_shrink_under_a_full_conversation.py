"""A node that is given less memory must outlive a hosted conversation that no longer fits.

Three nodes of 4 GiB fill one conversation with long links. One comes back with the least memory,
and a participant is added, which every node must apply. Then all are small, and Alice reads.

With --control the nodes keep their memory.
"""

import os
import time

import rig as harness
from rig import CONTROL, Rig, main, until


def give_memory(size: str) -> None:
    harness.OPTIONS = "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -XX:MaxRAM=" + size


def story(rig: Rig) -> str | None:
    give_memory("4g")
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    alpha.add("alice")
    alpha.add("bob")
    path = f"/conversations/{alpha.create('alice', 'links')}"
    code = 0
    while code // 100 != 4:
        spans = [{"text": "x", "attributes": {"link": "https://a.test/" + os.urandom(992).hex()}}
                 for _ in range(120)]
        code = alpha.api("alice", "POST", path + "/messages", {"spans": spans})[0]
    time.sleep(30)  # Its document is stored.
    give_memory("4g" if CONTROL else "1280m")
    for shrunk in alpha.nodes[2:], alpha.nodes[:2]:
        for node in shrunk:
            node.stop()
            node.start()
            until("the domain serves", alpha.serves)
        print(alpha.api("alice", "PUT", path + "/participants/bob@alpha.test", {"role": "editor"},
                        node=alpha.nodes[0]))
        for asked in "/conversations", path:
            print(str(alpha.api("alice", "GET", asked, node=alpha.nodes[2]))[:200], flush=True)
        time.sleep(10)
        if ended := [i for i, node in enumerate(alpha.nodes) if not node.running()]:
            return f"nodes {ended} ended"
    return None


main(story)
