"""A copy that was left behind long ago takes out someone whom the backup shows as added later.

Cat is removed. The domain is restored on empty disks, and node 2 gets its old disk back, which it
sets aside. Ann removes Cat again, and later adds her again, and Cat writes. The domain is backed
up, and restored from that backup with nothing lost.

--control: left-behind is deleted first.
"""

import shutil

import access
from rig import CONTROL, Rig, each, main, until


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    last = alpha.nodes[2]
    rig.federate()
    each(alpha.add, ("ann", "cat", "dan"))
    pad = alpha.create("ann", "pad", "cat@alpha.test")
    backup = access.back_up(alpha)
    alpha.serving().cli("accounts", "disable", "dan")
    access.remove(alpha, "ann", pad, "cat")
    alpha.post("ann", pad, "without Cat", last)
    alpha.stop()
    old = last.data.rename(last.data.with_suffix(".old"))
    each(lambda node: shutil.rmtree(node.data), alpha.nodes[:2])
    access.restore(alpha, backup)
    access.remove(alpha, "ann", pad, "cat")
    alpha.serving().cli("accounts", "disable", "dan")
    last.stop()
    shutil.rmtree(last.data)
    old.rename(last.data)
    last.start()
    until("node 2 sets its data aside",
          lambda: list(last.data.glob("left-behind/*/store")) and last.ready())
    alpha.serving().cli("accounts", "enable", "dan")
    access.give(alpha, "ann", pad, "cat", "editor")
    alpha.post("cat", pad, "back")
    if CONTROL:
        shutil.rmtree(last.data / "left-behind")
    access.restore(alpha, access.back_up(alpha, "later"))
    alpha.post("ann", pad, "restored")
    locks = [line for line in alpha.serving().status()["problems"] if "locked" in line]
    if locks:
        return f"Dan was enabled since, or nothing is in doubt, but: {locks}"
    if access.reads_new_text(alpha, "ann", pad, "cat"):
        return None
    return f"Cat is out: {access.roles(alpha, 'ann', pad)}"


main(story)
