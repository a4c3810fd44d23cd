"""The folder that an earlier restore set aside vouches for a block that was lifted long after.

A node is restored. Bob lifts his block of Ann, and reads a conversation to which she adds him.
The node's store and log are then damaged, and it is restored from the same backup.

--control: the first restore's folder has been deleted. --three: the domain has three nodes.
--deleted: the store and log are deleted. --twice: the second restore is repeated.
"""

import shutil
import sys

import access
from rig import CONTROL, Rig, main, need, within


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    beta = rig.domain("beta.test", 3 if "--three" in sys.argv else 1)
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
        for part in ("store", "log") if "--deleted" in sys.argv else ():
            shutil.rmtree(node.data / part)
        for folder in node.data.glob("set-aside-*") if CONTROL else []:
            shutil.rmtree(folder)
        if "--twice" in sys.argv:
            node.cli("restore", backup, "--keep-tokens")
    access.restore(beta, backup)
    if within(25, lambda: "bob" not in access.roles(alpha, "ann", pad)):
        return f"Bob's server has left in his name, and he gets {beta.read('bob', pad)}"
    need(beta.read("bob", pad) == ["first"], "it is not back")
    return None


main(story)
