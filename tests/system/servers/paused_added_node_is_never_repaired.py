"""An added node with a disk from before a restore stops for good if it is paused as it starts.

The restored domain has added node 3 again. That node then gets its disk from before the restore,
and is paused for 4 s while it makes sure that it is alone. With --control it is not paused.
"""

import shutil
import signal
import time

import shards
from rig import CONTROL, Rig, each, main, until, within


def story(rig: Rig) -> str | None:
    domain = rig.domain("alpha.test", 3)
    rig.federate()
    domain.add("ann")
    pad = domain.create("ann", "pad")
    domain.nodes[0].cli("backup", backup := rig.folder / "backup")
    added = shards.add_node(rig, domain, 3)
    until("node 3 serves", domain.serves)
    domain.stop()
    old = added.data.rename(added.data.with_suffix(".old"))
    domain.nodes.remove(added)
    each(lambda node: node.cli("restore", backup, "--keep-tokens"), domain.nodes)
    domain.start()
    added = shards.add_node(rig, domain, 3)
    until("node 3 serves again", domain.serves)

    for tries in range(1, 6):
        added.lose_power()
        shutil.rmtree(added.data)
        shutil.copytree(old, added.data)
        added.start()
        until("it hears the others",
              lambda: "is of setup" in str(added.status().get("state")) or added.ready())
        if not CONTROL:
            added.send(signal.SIGSTOP)
            time.sleep(4)
            added.send(signal.SIGCONT)
        if not within(45, lambda: domain.texts("ann", pad, added) == ["first"]):
            return f"45 s after pause {tries}, node 3 says: {added.status().get('state')}"
    return None


main(story)
