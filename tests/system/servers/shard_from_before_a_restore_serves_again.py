"""A shard from before a restore serves again, after three old disks that came one at a time.

A domain is backed up, split, and restored from that backup. Each node in turn then gets its disk
from before the restore, and repairs itself and serves before the next one does. Each keeps the
folder of the forgotten shard. With the third, that shard elects a leader and the gateways use it.
Seeds 10100991 and 10112755. With --control the last node keeps its disk.
"""

import shutil
import signal
import time

import shards
from rig import CONTROL, HarnessError, Rig, each, main, need, within
from sockets import Socket


def story(rig: Rig) -> str | None:
    domain = rig.domain("alpha.test", 3)
    rig.federate()
    domain.add("ann")
    domain.nodes[0].cli("backup", backup := rig.folder / "backup")
    shards.split(domain, 0)
    domain.create("ann", "lost")
    domain.stop(signal.SIGKILL)
    for node in domain.nodes:
        shutil.copytree(node.data, rig.folder / node.data.name)
    each(lambda node: node.cli("restore", backup, "--keep-tokens"), domain.nodes)
    domain.start()
    pad = domain.create("ann", "pad")

    readers: list[Socket] = []
    for node in domain.nodes:
        last = node is domain.nodes[-1]
        node.lose_power()
        if not (last and CONTROL):
            shutil.rmtree(node.data)
            shutil.copytree(rig.folder / node.data.name, node.data)
        if last:
            domain.post("ann", pad, "the other two carry on")
            for other in domain.nodes[:2]:
                readers.append(reader := Socket(other, domain.tokens["ann"]))
                reader.send({"open": {"conversation": pad}})
                need(reader.expect("snapshot", 20), "no snapshot")
        node.start()
        need(within(60, lambda: domain.serves()
                    and domain.texts("ann", pad, node) == domain.texts("ann", pad)),
             f"a node does not repair itself: {node.status()}")
        time.sleep(2)

    for reader in readers:
        try:
            reader.expect("closed", 3)
        except HarnessError:
            pass  # To be sent elsewhere is no wrong answer.
    closed = [one for reader in readers for one in reader.all("closed")]
    return f"the owner of a saved conversation is told {closed}" if closed else None


main(story)
