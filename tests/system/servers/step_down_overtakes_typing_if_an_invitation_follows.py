"""A step down to reader overtakes held typing, if any change of another person is held after it.

While the host is away, Bob types, and is told that it is held. He makes himself a reader, and then
invites Cat, as his copy still lists him as an editor. Only the invitation should be refused.

--control: he invites nobody.
"""

import time

from rig import CONTROL, Rig, each, main, need, until
from sockets import Socket, Writer

KEYS = 30


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    each(alpha.add, ("ann", "cat"))
    beta.add("bob")
    pad = alpha.create("ann", "pad", "bob@beta.test")
    path = f"/conversations/{pad}"
    beta.save("bob", "GET", path)
    socket, editor = Socket(beta.nodes[0], beta.tokens["bob"]), Writer("bob@beta.test", pad)
    socket.send(editor.post("One moment"))
    need(socket.expect("saved", 20), "the first key was not saved")
    alpha.stop()
    for _ in range(15):
        time.sleep(1)
        socket.send()
    for _ in range(KEYS):
        before = len(socket.all("held"))
        socket.send(editor.post("k"))
        need(socket.expect("held", 20, before + 1), f"it was not held: {socket.heard[-2:]}")
    time.sleep(1)
    for who in ["bob@beta.test"] + ([] if CONTROL else ["cat@alpha.test"]):
        said = beta.ask("bob", "PUT", f"{path}/participants/{who}?wait=0", {"role": "reader"}, who)
        need(said[0] == 202, str(said))
    alpha.start()
    until("nothing is held", lambda: not any(beta.save("bob", "GET", "/held").values()))
    saved = str(alpha.read("ann", pad)).count("'k'")
    return None if saved == KEYS else f"{saved} of {KEYS} keys were saved"


main(story)
