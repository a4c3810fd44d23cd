"""A domain says `erased` while the first part of the erased file is on every node's disk.

Ann's upload breaks off because its node is killed. She uploads the file again, attaches it, and
later erases that message. In the control no node is killed."""

import http.client
import signal
import time

from erasing import SECRET, all_say_erased, erase, on_disks
from links import text
from rig import CONTROL, Rig, main, need, until


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    alpha.add("ann")
    pad = alpha.create("ann", "pad")
    path = f"/conversations/{pad}"
    content = f"password: {SECRET}\n{text(2_000_000)}".encode()

    node = next(node for node in alpha.nodes if node is not alpha.leader())
    link = http.client.HTTPConnection("127.0.0.1", node.port, timeout=30)
    link.request("POST", f"/v1{path}/files?name=dump.sql", content[:1_000_000],
                 {"Authorization": "Bearer " + alpha.tokens["ann"],
                  "Content-Length": str(len(content))})
    time.sleep(3)
    if not CONTROL:
        node.stop(signal.SIGKILL)
        node.start()
    link.close()
    until("all nodes serve", alpha.serves)

    file = alpha.save("ann", "POST", f"{path}/files?name=dump.sql", content)
    posted = alpha.save("ann", "POST", f"{path}/messages", {"spans": [file["span"]]})
    need(erase(alpha, "ann", pad, posted["message"])[0] == 200, "the erasure was refused")
    if not all_say_erased(alpha):
        return None  # It may wait for the leftover, as long as it does not say that it is gone.
    found = on_disks(alpha, restart=False)
    return f"it says erased, and has {found}" if found else None


main(story)
