"""Someone who was added and then removed stays in, since the addition waits for the removal.

While the host is away, Bob adds Cat in an editor that has typed before, as `edits.setParticipant`
does, and is told that it is held. He then removes her over HTTP. She should end up outside.

--control: the addition is the editor's first delta. --old: both domains run 0.4.0.
"""

import sys
import time

from rig import CONTROL, LATTICE, Rig, each, main, need, release, until
from sockets import Socket, Writer


def story(rig: Rig) -> str | None:
    launcher = release("0.4.0") if "--old" in sys.argv else LATTICE
    alpha, beta = rig.domain("alpha.test", 1, launcher), rig.domain("beta.test", 1, launcher)
    rig.federate()
    each(alpha.add, ("ann", "cat"))
    beta.add("bob")
    pad = alpha.create("ann", "pad", "bob@beta.test")
    path = f"/conversations/{pad}"
    beta.save("bob", "GET", path)
    socket, editor = Socket(beta.nodes[0], beta.tokens["bob"]), Writer("bob@beta.test", pad)
    if not CONTROL:
        socket.send(editor.post("One moment"))
        need(socket.expect("saved", 20), "the first key was not saved")
    rig.relay.stop()
    for _ in range(15):
        time.sleep(1)
        socket.send()
    before = len(socket.all("held"))
    socket.send(editor.submit({"set_participant": {"address": "cat@alpha.test", "role": "EDITOR"}}))
    need(socket.expect("held", 20, before + 1), f"it was not held: {socket.heard[-2:]}")
    said = beta.ask("bob", "DELETE", f"{path}/participants/cat@alpha.test?wait=0", None, "out")
    need(said[0] == 202, str(said))
    rig.relay.start()
    until("both are saved", lambda: alpha.save("ann", "GET", path)["version"] == 4 - CONTROL)
    return "Cat reads the conversation" if alpha.read("cat", pad) != 404 else None


main(story)
