"""A node that was started once without its data lets an earlier restore's folder vouch for a block.

A node is restored. Bob lifts his block of Ann, and reads a conversation to which she adds him.
The node then loses its store and log, is started and stopped, and is restored from that backup.

--control: it is not started before the restore. --damaged: the files are damaged instead.

Tags: known issue
"""

import shutil
import sys

import access
from rig import CONTROL, Rig, main, need, within


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    beta = rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    beta.save("bob", "PUT", "/blocks/ann@alpha.test")
    backup = access.back_up(beta)
    beta.add("cat")
    access.restore(beta, backup)
    beta.save("bob", "DELETE", "/blocks/ann@alpha.test")
    pad = alpha.create("ann", "pad", "bob@beta.test")
    need(within(30, lambda: beta.read("bob", pad) == ["first"]), "Bob does not read it")
    beta.stop()
    for node in beta.nodes:
        for file in [*node.data.glob("store/*"), *node.data.glob("log/*")]:
            if file.is_file():
                file.write_bytes(bytes(min(file.stat().st_size, 4096)))
        for part in ("store", "log") if "--damaged" not in sys.argv else ():
            shutil.rmtree(node.data / part)
        if not CONTROL:
            node.start()
            within(15, node.ready)
            node.stop()
    access.restore(beta, backup)
    if within(25, lambda: "bob" not in access.roles(alpha, "ann", pad)):
        return f"Bob's server has left in his name, and he gets {beta.read('bob', pad)}"
    need(beta.read("bob", pad) == ["first"], "it is not back")
    return None


main(story)
