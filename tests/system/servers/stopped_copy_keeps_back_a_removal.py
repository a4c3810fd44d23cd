"""In a stopped copy, an editor's removal is never sent, and a later post goes ahead of it.

A conversation is stopped at Beta, which has removed Gamma's root. The host is there all the time.
Bob types 20 keys and removes Cat in his editor. Once that is held, he posts a secret over HTTP.
Cat must not read it.

--control: the copy is not stopped. --few: 5 keys. --old: beta runs 0.4.0.
--leave: he only types and leaves, which should reach the host.
"""

import sys
import time

from rig import CONTROL, LATTICE, Rig, each, main, need, release, until, within
from sockets import Socket, Writer


def story(rig: Rig) -> str | None:
    alpha, gamma = rig.domain("alpha.test", 1), rig.domain("gamma.test", 1)
    beta = rig.domain("beta.test", 1, release("0.4.0") if "--old" in sys.argv else LATTICE)
    rig.federate()
    each(alpha.add, ("ann", "cat"))
    beta.add("bob")
    gamma.add("gus")
    pad = alpha.create("ann", "pad", "bob@beta.test", "gus@gamma.test", "cat@alpha.test")
    path = f"/conversations/{pad}"
    beta.post("bob", pad, "hello")
    if not CONTROL:
        beta.tool("trust", "remove", gamma.name)
        time.sleep(8)
    gamma.post("gus", pad, "hello")
    until("it is stopped",
          lambda: CONTROL or beta.save("bob", "GET", path)["copy"]["state"] == "stopped")
    socket, editor = Socket(beta.nodes[0], beta.tokens["bob"]), Writer("bob@beta.test", pad)
    for key in range(5 if "--few" in sys.argv else 20):
        socket.send(editor.post(f"key {key}"))
        time.sleep(0.4)
    leaves = "--leave" in sys.argv
    socket.send(
        editor.submit({"remove_participant": "bob@beta.test" if leaves else "cat@alpha.test"}))

    def taken() -> bool:
        socket.expect("refused", 0.2)
        return any(one["number"] == editor.head["number"] - 1
                   for one in socket.all("held") + socket.all("saved"))

    until("the removal is held", taken)
    if leaves:
        gone = within(
            40, lambda: "bob@" not in str(alpha.save("ann", "GET", path + "/participants")))
        return None if gone else f"he is still in, and the host has {alpha.read('ann', pad)}"
    answer = beta.ask("bob", "POST", f"{path}/messages?wait=0", {"text": "SECRET"}, "key")
    need(answer[0] in (201, 202), str(answer))
    until("the secret is saved", lambda: "SECRET" in str(alpha.read("ann", pad)))
    time.sleep(20)
    read = alpha.read("cat", pad)
    return None if read == 404 else f"20 s later Cat still reads {read}"


main(story)
