"""After a new leader, someone is sent text that was typed after their removal was answered as held.

While the host is away, Bob types in his editor, removes Cat over HTTP (or in another tab), types a
secret in the first editor, and removes Dan there, as the web app does. Then his server restarts.

--control: it does not restart. --old: both domains run 0.4.0.
"""

import http.client
import sys
from typing import Any

from links import start
from rig import CONTROL, LATTICE, Rig, each, main, need, release, until
from sockets import Socket, Writer


def hold(socket: Socket, message: dict[str, Any]) -> None:
    before = len(socket.all("held"))
    socket.send(message)
    need(socket.expect("held", 20, before + 1), f"it was not held: {socket.heard[-2:]}")


def story(rig: Rig) -> str | None:
    launcher = release("0.4.0") if "--old" in sys.argv else LATTICE
    alpha, beta = rig.domain("alpha.test", 1, launcher), rig.domain("beta.test", 1, launcher)
    rig.federate()
    each(alpha.add, ("ann", "cat", "dan"))
    beta.add("bob")
    pad = alpha.create("ann", "pad", "bob@beta.test", "cat@alpha.test", "dan@alpha.test")
    path = f"/conversations/{pad}"
    beta.save("bob", "GET", path)
    link = http.client.HTTPConnection("127.0.0.1", alpha.nodes[0].port)
    link.request("GET", f"/v1{path}/events",
                 headers={"Authorization": "Bearer " + alpha.tokens["cat"]})
    events: list[bytes] = []
    following = start(events.extend, link.getresponse())
    socket, editor = Socket(beta.nodes[0], beta.tokens["bob"]), Writer("bob@beta.test", pad)
    socket.send(editor.post("One moment"))
    need(socket.expect("saved", 20), "the first key was not saved")
    rig.relay.stop()
    hold(socket, editor.post("Goodbye, Cat"))
    said = beta.ask("bob", "DELETE", f"{path}/participants/cat@alpha.test?wait=0", None, "out")
    need(said[0] == 202, str(said))
    hold(socket, editor.post("SECRET"))
    hold(socket, editor.submit({"remove_participant": "dan@alpha.test"}))
    if not CONTROL:
        beta.stop()
        beta.start()
    rig.relay.start()
    until("Cat's stream ends", lambda: not following.is_alive())
    need(b"removed" in b"".join(events), f"the stream ended with {events[-3:]}")
    return "Cat was sent the secret" if b"SECRET" in b"".join(events) else None


main(story)
