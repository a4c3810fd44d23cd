"""A node that returns with its folder from before a restore erases it instead of keeping it.

An edit is saved after the backup, and the domain is restored on empty disks. Node 2 then gets its
old disk back, which has the only copy of that edit. docs/replication.md says that it "moves its
copy into left-behind". With --control the old disk has been through a restore too.
"""

import shutil
from pathlib import Path

from rig import CONTROL, Rig, each, main, need, until

TEXT = "zq7xk9w2only"


def holders(folder: Path) -> list[str]:
    return [str(file.relative_to(folder)) for file in folder.rglob("*")
            if file.is_file() and TEXT.encode() in file.read_bytes()]


def story(rig: Rig) -> str | None:
    domain = rig.domain("alpha.test", 3)
    last = domain.nodes[2]
    rig.federate()
    domain.add("ann")
    pad = domain.create("ann", "pad")
    last.cli("backup", backup := rig.folder / "backup")

    def restore() -> None:
        each(lambda node: shutil.rmtree(node.data, ignore_errors=True), domain.nodes)
        each(lambda node: node.cli("restore", backup, "--keep-tokens"), domain.nodes)
        domain.start()
    if CONTROL:
        domain.stop()
        restore()
    domain.post("ann", pad, TEXT)
    until("node 2 has it", lambda: domain.texts("ann", pad, last) == ["first", TEXT])
    domain.stop()
    need(holders(last.data), "node 2's folder does not show the edit")
    old = last.data.rename(last.data.with_suffix(".old"))
    restore()
    domain.post("ann", pad, "second")

    last.stop()
    shutil.rmtree(last.data)
    old.rename(last.data)
    last.start()
    until("node 2 rejoins", lambda: domain.texts("ann", pad, last) == ["first", "second"])
    domain.stop()
    print("The edit is in", holders(last.data))
    if holders(last.data):
        return None
    return ("node 2 erased the only copy of a saved edit; left-behind has"
            f" {[path.name for path in last.data.glob('left-behind/*')]}")


main(story)
