"""A shard's thread hangs in a read, and its node still reports that copy as serving and leading.

So the drain of that node never ends. With --control the whole process is paused instead.

Tags: long
"""

import os
import signal
import time

import shards
from hung_read import HungRead
from rig import CONTROL, Node, Rig, each, main, need, until, within


def story(rig: Rig) -> str | None:
    bad = HungRead(rig, '!strncmp(thread, "shards-", 7)')
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    shards.split(alpha, 0)
    alpha.add("ann")
    each(lambda n: alpha.post("ann", alpha.create("ann", f"old{n}"), os.urandom(9000).hex()),
         range(30))
    files = f"/conversations/{alpha.create('ann', 'files')}/files?name=a"
    time.sleep(15)
    each(lambda _: alpha.save("ann", "POST", files, os.urandom(4 << 20)), range(20))
    time.sleep(65)  # Until the index is on disk, each start reads every conversation.
    alpha.stop()
    alpha.start()
    warm = alpha.create("ann", "warm")
    time.sleep(35)

    def row(node: Node) -> dict[str, object]:
        return dict(node.admin("GET", "/nodes")[1]["shards"][1])

    victim = alpha.nodes[int(str(row(alpha.nodes[0])["leader"]))]
    _, asked = (node for node in alpha.nodes if node is not victim)
    if CONTROL:
        victim.send(signal.SIGSTOP)
    else:
        bad.lie_in_wait(victim)
        for n in range(30):
            if not bad.is_met():
                alpha.api("ann", "GET", f"/conversations/alpha.test/old{n}", node=victim)
        need(bad.is_met(), "no read was caught")
    alpha.post("ann", warm, "the others carry on", asked)
    time.sleep(20)
    print(row(asked))
    shards.add_node(rig, alpha, 3)
    until("it is ready", alpha.nodes[3].ready)
    number = alpha.nodes.index(victim)
    until("it drains", lambda: asked.admin("POST", f"/nodes/{number}/drain")[0] == 204)
    waits = []

    def drained() -> bool:
        began = time.monotonic()
        alpha.post("ann", warm, "meanwhile", asked)
        waits.append(round(time.monotonic() - began, 1))
        return len(asked.admin("GET", "/nodes")[1]["nodes"]) == 3

    done = within(120, drained, 0.3)
    print("Posts of a second or more:", [wait for wait in waits if wait >= 1], "of", len(waits))
    return None if done else f"after 120 s the drain stands at {row(asked)}"


main(story)
