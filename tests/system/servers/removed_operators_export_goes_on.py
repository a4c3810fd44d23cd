"""`lattice operators remove` does not break off the removed operator's export of a history.

Dana begins a download of about 10 MB, and reads slowly. She is removed, which "breaks off her
downloads". The control downloads the same conversation's record, which does break off.

Tags: known issue
"""

import base64
import http.client
import os
import socket

from rig import CONTROL, Rig, main, need


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    alpha.add("ann")
    node, pad = alpha.nodes[0], alpha.create("ann", "pad")
    for _ in range(200):
        post = alpha.post("ann", pad, base64.b64encode(os.urandom(45_000)).decode())
        alpha.save("ann", "DELETE",
                   f"/conversations/{pad}/messages/{post['message']}?version={post['version']}")
    node.cli("operators", "add", "dana", secret := alpha.folder / "dana.secret")

    link = http.client.HTTPConnection("127.0.0.1", node.port)
    link.sock = socket.socket()
    link.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
    link.sock.connect(("127.0.0.1", node.port))
    link.request("GET", f"/admin/{'record' if CONTROL else 'export'}?conversation={pad}",
                 headers={"Authorization": "Bearer " + secret.read_text().strip()})
    answer = link.getresponse()
    need(answer.status == 200 and answer.read(1000), "the download does not begin")
    node.cli("operators", "remove", "dana")
    try:
        return f"she gets the other {len(answer.read()):,} bytes after her removal"
    except (OSError, http.client.HTTPException):
        return None


main(story)
