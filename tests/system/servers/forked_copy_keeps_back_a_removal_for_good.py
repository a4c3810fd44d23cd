"""In a copy that is stopped by a fork, a removal or a departure never leaves the follower.

Bob's first key is saved. The host is restored from before it, and its operator ends the recovery
while Beta is away. Beta's copy then stops. Bob types one more key in his open editor, which the
host can never save, since it lacks the one before. Then he removes Cat. That should be answered.

--control: Bob does not type in the stopped copy.
--leave: he leaves instead.
"""

import sys

from rig import CONTROL, Rig, each, main, need, until, within
from sockets import Socket, Writer

GONE = "bob@beta.test" if "--leave" in sys.argv else "cat@alpha.test"


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    each(alpha.add, ("ann", "cat"))
    beta.add("bob")
    pad = alpha.create("ann", "pad", "bob@beta.test", "cat@alpha.test")
    path, host = f"/conversations/{pad}", alpha.nodes[0]
    beta.save("bob", "GET", path)
    host.cli("backup", rig.folder / "backup")
    editor = Writer("bob@beta.test", pad)
    socket = Socket(beta.nodes[0], beta.tokens["bob"])
    socket.send(editor.post("one"))
    need(socket.expect("saved", 20), "the first key was not saved")
    beta.stop()
    alpha.stop()
    host.cli("restore", rig.folder / "backup", "--keep-tokens")
    alpha.start()
    until("the recovery is ended", lambda: host.admin("POST", "/end-recovery")[0] == 204)
    for text in "abc":
        alpha.post("ann", pad, text)
    beta.start()
    until("it is stopped", lambda: beta.save("bob", "GET", path)["copy"]["state"] == "stopped")
    if not CONTROL:
        socket = Socket(beta.nodes[0], beta.tokens["bob"])
        socket.send(editor.post("two"))
        need(socket.expect("held", 20), f"it was not held: {socket.heard[-2:]}")

    def remove() -> tuple[int, object]:
        return beta.ask("bob", "DELETE", f"{path}/participants/{GONE}?wait=0", key="k")

    need((said := remove())[0] == 202, str(said))

    def is_gone() -> bool:
        return GONE not in str(alpha.save("ann", "GET", path)["participants"])

    within(60, lambda: is_gone() or remove()[0] != 202, 1)
    print("gone at the host:", is_gone(), remove())
    if is_gone() or remove()[0] != 202:
        return None
    return f"after a minute with the host up, {GONE} is still in, and the removal is still held"


main(story)
