"""After `erase-messages --person` and a scrub, both with exit 0, the person's uploads are on disk.

One upload broke off when the node was killed. Another was taken by release 0.6.0, and nobody has
attached it. In the control both are made whole on this release.

Tags: known issue
"""

import signal
import socket
import time

from erasing import SECRET, on_disks
from rig import CONTROL, Rig, main, need, release
from upgrades import upgrade


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1, release("0.6.0"))
    rig.federate()
    alpha.add("bob")
    node, content = alpha.nodes[0], f"{SECRET}\n".encode() * 200_000
    old, broken = alpha.create("bob", "old"), alpha.create("bob", "broken")
    if not CONTROL:
        alpha.save("bob", "POST", f"/conversations/{old}/files?name=a.txt", content)
    upgrade(alpha)
    if CONTROL:
        for pad in old, broken:
            alpha.save("bob", "POST", f"/conversations/{pad}/files?name=a.txt", content)
    else:
        with socket.create_connection(("127.0.0.1", node.port)) as link:
            link.sendall(f"POST /v1/conversations/{broken}/files?name=a.txt HTTP/1.1\r\n"
                         f"Host: 127.0.0.1\r\nAuthorization: Bearer {alpha.tokens['bob']}\r\n"
                         "Content-Length: 9000000\r\n\r\n".encode() + content)
            time.sleep(3)
            alpha.stop(signal.SIGKILL)
        alpha.start()
    node.cli("erase-messages", "--person", "bob", "--yes")
    time.sleep(3)
    need("Every node is scrubbed" in node.cli("scrub")[1], "the scrub does not end")
    return on_disks(alpha, restart=False) or None


main(story)
