"""Typing that is held is made to wait for a removal that came after it.

While the host is away, Bob types a farewell for Cat in his editor, and is told that it is held.
He then removes Cat over HTTP. Cat should be sent the farewell.

--control: the host is there. --old: both domains run 0.4.0.
"""

import http.client
import sys
import time

from links import start
from rig import CONTROL, LATTICE, Rig, each, main, need, release, until
from sockets import Socket, Writer


def story(rig: Rig) -> str | None:
    launcher = release("0.4.0") if "--old" in sys.argv else LATTICE
    alpha, beta = rig.domain("alpha.test", 1, launcher), rig.domain("beta.test", 1, launcher)
    rig.federate()
    each(alpha.add, ("ann", "cat"))
    beta.add("bob")
    pad = alpha.create("ann", "pad", "bob@beta.test", "cat@alpha.test")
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
    if not CONTROL:
        rig.relay.stop()
        for _ in range(15):
            time.sleep(1)
            socket.send()
    socket.send(editor.post("FAREWELL"))
    need(socket.expect("saved", 20, 2) if CONTROL else
         any(one["number"] == 2 for _ in range(5) if socket.expect("held", 1, 9) or True
             for one in socket.all("held")), f"it was not held: {socket.heard[-2:]}")
    said = beta.ask("bob", "DELETE", f"{path}/participants/cat@alpha.test?wait=0", None, "out")
    need(said[0] in (200, 202), str(said))
    if not CONTROL:
        rig.relay.start()
    until("Cat's stream ends", lambda: not following.is_alive())
    until("the farewell is saved", lambda: "FAREWELL" in str(alpha.read("ann", pad)))
    need(b"removed" in b"".join(events), f"the stream ended with {events[-3:]}")
    return None if b"FAREWELL" in b"".join(events) else "Cat was removed before the farewell"


main(story)
