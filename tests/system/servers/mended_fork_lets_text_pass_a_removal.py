"""When a host goes back to the history that a forked copy holds, text passes a removal.

Bob's two editors have a key saved each. The host is restored from before them, and Beta's copy
stops. Bob types in one editor, removes Cat in the other, and types a secret in the first. The host
can save none of that. It is then restored from a newer backup, as operations.md advises.
The removal should be saved before the secret.

--control: the host is not reachable while he writes, so no wait is given up.
"""

import shutil
import time
from pathlib import Path

from rig import CONTROL, Rig, each, main, need, until, within
from sockets import Socket, Writer


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    each(alpha.add, ("ann", "cat"))
    beta.add("bob")
    pad = alpha.create("ann", "pad", "bob@beta.test", "cat@alpha.test")
    path, host = f"/conversations/{pad}", alpha.nodes[0]
    beta.save("bob", "GET", path)
    host.cli("backup", rig.folder / "older")
    one, other = Writer("bob@beta.test", pad), Writer("bob@beta.test", pad)
    socket = Socket(beta.nodes[0], beta.tokens["bob"])
    socket.send(one.post("one"), other.post("other"))
    need(socket.expect("saved", 20, 2), "the first keys were not saved")
    host.cli("backup", rig.folder / "newer")

    def restore(backup: Path) -> None:
        alpha.stop()
        shutil.rmtree(host.data)
        host.cli("restore", backup, "--keep-tokens")
        alpha.start()
        within(30, lambda: host.admin("POST", "/end-recovery")[0] == 204)

    beta.stop()
    restore(rig.folder / "older")
    for text in "abc":
        alpha.post("ann", pad, text)
    beta.start()
    until("it is stopped", lambda: beta.save("bob", "GET", path)["copy"]["state"] == "stopped")
    if CONTROL:
        alpha.stop()
    socket = Socket(beta.nodes[0], beta.tokens["bob"])
    removal = other.submit({"remove_participant": "cat@alpha.test"})
    for count, delta in enumerate((one.post("two"), removal, one.post("SECRET")), 1):
        socket.send(delta)
        need(socket.expect("held", 20, count), f"it was not held: {socket.heard[-2:]}")
    time.sleep(40)
    restore(rig.folder / "newer")

    def history() -> str:
        return str(alpha.ask("ann", "GET", f"{path}/changes?after=1")[1])

    need(within(60, lambda: "SECRET" in (it := history()) and "remove" in it, 1), history())
    is_early = history().index("SECRET") < history().index("remove")
    return "the secret was saved while Cat could read it" if is_early else None


main(story)
