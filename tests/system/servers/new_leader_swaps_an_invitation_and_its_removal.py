"""After a new leader, someone who was added and then removed stays in.

While the host is away, Bob types in his editor, invites Cat with a write of its own, and removes
her in the editor. All is held. Then his server restarts. She should end up outside.

--control: it does not restart. --old: both domains run 0.4.0.
"""

import sys
from typing import Any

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
    each(alpha.add, ("ann", "cat"))
    beta.add("bob")
    pad = alpha.create("ann", "pad", "bob@beta.test")
    path = f"/conversations/{pad}"
    beta.save("bob", "GET", path)
    socket, editor = Socket(beta.nodes[0], beta.tokens["bob"]), Writer("bob@beta.test", pad)
    socket.send(editor.post("One moment"))
    need(socket.expect("saved", 20), "the first key was not saved")
    rig.relay.stop()
    hold(socket, editor.post("I will ask Cat"))
    said = beta.ask("bob", "PUT", f"{path}/participants/cat@alpha.test?wait=0", {"role": "editor"},
                    "in")
    need(said[0] == 202, str(said))
    hold(socket, editor.submit({"remove_participant": "cat@alpha.test"}))
    if not CONTROL:
        beta.stop()
        beta.start()
    rig.relay.start()
    until("all is saved", lambda: alpha.save("ann", "GET", path)["version"] == 5)
    return "Cat reads the conversation" if alpha.read("cat", pad) != 404 else None


main(story)
