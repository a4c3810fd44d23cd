"""After the host's restore, a stopped copy's text is saved ahead of the removal before it.

Conversations are stopped at Beta, which has removed Gamma's root. The host is backed up. Bob types
a key, removes Cat, and types a secret. The host saves them in order, and Beta still holds them.
The host is restored on a new disk.
Beta sends them again, and the removal should again be saved first.

--control: the host only restarts.
"""

import shutil
import time

from rig import CONTROL, Rig, each, main, need, until, within
from sockets import Socket, Writer


def story(rig: Rig) -> str | None:
    alpha, beta, gamma = (rig.domain(f"{name}.test", 1) for name in ("alpha", "beta", "gamma"))
    rig.federate()
    each(alpha.add, ("ann", "cat"))
    beta.add("bob")
    gamma.add("gus")
    pad = alpha.create("ann", "pad", "bob@beta.test", "gus@gamma.test", "cat@alpha.test")
    path, host = f"/conversations/{pad}", alpha.nodes[0]
    beta.save("bob", "GET", path)
    beta.tool("trust", "remove", gamma.name)
    time.sleep(8)
    gamma.post("gus", pad, "hello")
    until("it is stopped", lambda: beta.save("bob", "GET", path)["copy"]["state"] == "stopped")
    gamma.stop()
    host.cli("backup", rig.folder / "backup")
    editor, socket = Writer("bob@beta.test", pad), Socket(beta.nodes[0], beta.tokens["bob"])
    socket.send(editor.post("one"))
    need(socket.expect("held", 20), "the key was not held")
    said = beta.ask("bob", "DELETE", f"{path}/participants/cat@alpha.test?wait=0", key="k")
    need(said[0] == 202, str(said))
    socket.send(editor.post("SECRET"))
    need(socket.expect("held", 20, 2), "the secret was not held")

    def is_in_order() -> bool:
        def history() -> str:
            return str(alpha.ask("ann", "GET", f"{path}/changes?after=1")[1])

        until("both are saved", lambda: "SECRET" in history() and "remove" in history())
        return history().index("remove") < history().index("SECRET")

    need(is_in_order(), "the first order was wrong")
    time.sleep(12)
    alpha.stop()
    if not CONTROL:
        shutil.rmtree(host.data)
        host.cli("restore", rig.folder / "backup", "--keep-tokens")
    alpha.start()
    within(0 if CONTROL else 30, lambda: host.admin("POST", "/end-recovery")[0] == 204)
    return None if is_in_order() else "the secret was saved while Cat could read it"


main(story)
