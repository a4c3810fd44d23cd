"""Two nodes that start with folders from before a restore make the third give up its own map.

A split domain is restored, and people write. Nodes 1 and 2 then start with folders from before
the restore. The operator moves the wrong nodes' folders away, as docs/operations.md says, so that
they rebuild from node 0. With --back they get their own folders back instead. With --control the
wrong folders are never started. With --one only node 1 has a wrong folder, node 2 is empty, and
node 0 starts last.
"""

import shutil
import sys
import time

import shards
from rig import CONTROL, Node, Rig, each, main, until, within


def story(rig: Rig) -> str | None:
    domain = rig.domain("alpha.test", 3)
    right, *others = domain.nodes
    rig.federate()
    domain.add("ann")
    shards.split(domain, 0)
    pad = domain.create("ann", "pad")
    right.cli("backup", backup := rig.folder / "backup")
    domain.stop()
    each(lambda node: node.data.rename(node.data.with_suffix(".old")), domain.nodes)
    each(lambda node: node.cli("restore", backup, "--keep-tokens"), domain.nodes)
    domain.start()
    domain.post("ann", pad, "second")
    texts = ["first", "second"]
    until("node 0 has it", lambda: domain.texts("ann", pad, right) == texts)
    time.sleep(1)

    each(Node.stop, others)
    each(lambda node: node.data.rename(node.data.with_suffix(".own")), others)
    if not CONTROL:
        wrong = others
        if "--one" in sys.argv:
            wrong = others[:1]
            right.stop()
        each(lambda node: node.data.with_suffix(".old").rename(node.data), wrong)
        each(Node.start, others)
        until("they run", lambda: all(node.status() for node in others))
        if not right.running():
            right.start()
            until("node 0 runs", right.status)
        time.sleep(6)
        print([node.status().get("state") for node in domain.nodes], flush=True)
        each(Node.stop, others)
        each(lambda node: shutil.rmtree(node.data), others)
    if "--back" in sys.argv:
        each(lambda node: node.data.with_suffix(".own").rename(node.data), others)
    each(Node.start, others)

    def healed() -> bool:
        return all(domain.texts("ann", pad, node) == texts for node in domain.nodes)

    def aside() -> list[str]:
        return [path.name for path in right.data.glob("left-behind/*")]
    if within(60, lambda: aside() or healed()) and not aside():
        return None
    domain.stop()
    each(Node.start, domain.nodes)
    return (f"node 0 set aside {aside()}; a restart of all helps: {within(30, healed)};"
            f" states: {[node.status().get('state') for node in domain.nodes]}")


main(story)
