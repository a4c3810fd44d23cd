"""An added node that a restored domain lists again erases its old root instead of keeping it.

The first three nodes share a zone, so node 3 gets a copy. An edit is saved after the backup. The
first three are lost, and are restored on empty disks. Node 3, which has the only copy of that edit,
is added again and started with its folder. docs/operations.md says that it "sets its old data
aside". With --control it is started without being added again.
"""

import shutil
from pathlib import Path

import shards
from rig import CONTROL, Rig, each, main, need, until, within

TEXT = "zq7xk9w2only"


def holders(folder: Path) -> list[str]:
    return [str(file.relative_to(folder)) for file in folder.rglob("*")
            if file.is_file() and TEXT.encode() in file.read_bytes()]


def story(rig: Rig) -> str | None:
    domain = rig.domain("alpha.test", 3)
    first = list(domain.nodes)
    for node in first:
        node.config.write_text('zone = "a"\n' + node.config.read_text())
    rig.federate()
    domain.add("ann")
    pad = domain.create("ann", "pad")
    first[0].cli("backup", backup := rig.folder / "backup")
    added = shards.add_node(rig, domain, 3, "--zone", "b")

    def seated() -> bool:
        code, found = added.admin("GET", "/nodes")
        return code == 200 and domain.serves() and all(
            3 in shard["nodes"] and not shard.get("move") for shard in found["shards"])
    need(within(120, seated), "node 3 gets no copy")
    domain.post("ann", pad, TEXT)
    until("node 3 has it", lambda: domain.texts("ann", pad, added) == ["first", TEXT])
    domain.stop()
    need(holders(added.data), "node 3's folder does not show the edit")

    domain.nodes.remove(added)
    each(lambda node: shutil.rmtree(node.data), first)
    each(lambda node: node.cli("restore", backup, "--keep-tokens"), first)
    domain.start()
    if CONTROL:
        domain.nodes.append(added)
        added.start()
        until("node 3 stays out", lambda: "add it again" in str(added.status().get("state")))
    else:
        added = shards.add_node(rig, domain, 3, "--zone", "b")
        need(within(120, seated), "node 3 does not rejoin")
    domain.stop()
    print("The edit is in", holders(added.data))
    if holders(added.data):
        return None
    return ("node 3 erased the only copy of a saved edit; left-behind has"
            f" {[path.name for path in added.data.glob('left-behind/*')]}")


main(story)
