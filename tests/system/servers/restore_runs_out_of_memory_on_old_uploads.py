"""`restore` runs out of memory, since it keeps every file that the old log holds in its heap.

The machines have 1.25 GiB, the least that configuration.md allows. While node 2 is away, Ann
uploads 800 MiB, so the others keep that much log. Node 0 then loses its store, and is restored with
the rest of its old data in place, as the guide says. In the control she uploads 100 MiB.

Tags: by name
"""

import os
import shutil

from rig import CONTROL, Rig, main


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    alpha.add("ann")
    node, backup = alpha.nodes[0], rig.folder / "nightly"
    plans = alpha.create("ann", "plans")
    node.cli("backup", backup)
    alpha.nodes[2].stop()
    for _ in range(5 if CONTROL else 40):
        alpha.save("ann", "POST", f"/conversations/{plans}/files?name=f", os.urandom(20 << 20))
    alpha.stop()
    shutil.rmtree(alpha.nodes[1].data)  # Only to spare this machine's disk.
    shutil.rmtree(node.data / "store")
    os.environ["LATTICE_TOOL_JAVA_OPTS"] = "-XX:MaxRAM=1280m"
    code, said = node.cli("restore", backup, check=False)
    return f"restore exits {code}: {said:.300}" if code else None


if __name__ == "__main__":
    main(story)
