"""A restore does not read the old data that a node has moved to left-behind by itself.

Dan is disabled and Cat removed after the backup. The domain is restored on empty disks. Node 2 then
gets its old disk back, which it sets aside, and the domain is restored again.

Right: both are out. Wrong: they are in, though node 2's data folder shows that their access ended.

--control: node 2 is not started on its old disk. --split: the domain has two shards.
"""

import shutil
import sys

import access
import shards
from rig import CONTROL, Rig, each, main, until

PASSWORD = "a long password"


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    last = alpha.nodes[2]
    shards.allow_splits(alpha)
    rig.federate()
    each(alpha.add, ("ann", "cat", "dan", "eve"))
    each(lambda name: access.set_password(alpha, name, PASSWORD), ("dan", "eve"))
    pads = [alpha.create("ann", f"pad{n}", "cat@alpha.test") for n in range(4)]
    count = 2 if "--split" in sys.argv else 1
    if count > 1:
        shards.split(alpha, 0)
    backup = access.back_up(alpha)
    alpha.serving().cli("accounts", "disable", "dan")
    for pad in pads:
        access.remove(alpha, "ann", pad, "cat")
        alpha.post("ann", pad, "without Cat", last)
    alpha.stop()
    old = last.data.rename(last.data.with_suffix(".old"))
    each(lambda node: shutil.rmtree(node.data), alpha.nodes[:2])
    access.restore(alpha, backup)
    alpha.post("ann", pads[0], "second")

    last.stop()
    shutil.rmtree(last.data)
    old.rename(last.data)
    if not CONTROL:
        last.start()
        until("node 2 sets its data aside",
              lambda: len(list(last.data.glob("left-behind/*/store"))) == count and last.ready())
    access.restore(alpha, backup)

    back = [pad for pad in pads if access.reads_new_text(alpha, "ann", pad, "cat")]
    signed_in = [name for name in ("dan", "eve") if access.signs_in(alpha, name, PASSWORD)]
    return f"Cat reads {back}, and {signed_in} sign in" if back or signed_in != ["eve"] else None


main(story)
