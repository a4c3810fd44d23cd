"""In a stopped copy, text overtakes a removal that was held before it, if the host says "not now".

A conversation is stopped at Beta, which has removed Gamma's root. Its host is restored from a
new backup, and waits for Gamma. Bob removes Cat, and then types a secret in his open editor. Both
are held. The host's operator ends the recovery. The removal should be saved first.
Each writer repeats by its own timer, so six conversations are tried, at different moments.

--control: the copies are not stopped.
--leave: Bob posts and then leaves, and the post should be saved.
"""

import sys
import time

from rig import CONTROL, Rig, each, main, need, until, within
from sockets import Socket, Writer

LEAVE = "--leave" in sys.argv


def story(rig: Rig) -> str | None:
    alpha, beta, gamma = (rig.domain(f"{name}.test", 1) for name in ("alpha", "beta", "gamma"))
    rig.federate()
    each(alpha.add, ("ann", "cat"))
    beta.add("bob")
    gamma.add("gus")
    pads = [alpha.create("ann", f"pad{n}", "bob@beta.test", "gus@gamma.test", "cat@alpha.test")
            for n in range(6)]
    editors = {pad: Writer("bob@beta.test", pad) for pad in pads}
    each(lambda pad: beta.save("bob", "GET", f"/conversations/{pad}"), pads)
    socket = Socket(beta.nodes[0], beta.tokens["bob"])
    socket.send(*(editor.post("hello") for editor in editors.values()))
    need(socket.expect("saved", 20, len(pads)), "the first keys were not saved")
    if not CONTROL:
        beta.tool("trust", "remove", gamma.name)
        time.sleep(8)
    for pad in pads:
        gamma.post("gus", pad, "hello")
        until("it is stopped", lambda: CONTROL or beta.save(
            "bob", "GET", f"/conversations/{pad}")["copy"]["state"] == "stopped")
    gamma.stop()
    host = alpha.nodes[0]
    host.cli("backup", rig.folder / "backup")
    alpha.stop()
    host.cli("restore", rig.folder / "backup", "--keep-tokens")
    alpha.start()

    def write(pad: str, method: str, end: str, body: object = None) -> None:
        said = beta.ask("bob", method, f"/conversations/{pad}{end}?wait=0", body, method)
        need(said[0] == 202, str(said))

    for pad in pads:
        time.sleep(1.7)
        if LEAVE:
            write(pad, "POST", "/messages", {"text": "SECRET"})
        else:
            write(pad, "DELETE", "/participants/cat@alpha.test")
    time.sleep(5)
    for pad in pads:
        time.sleep(1.7)
        if LEAVE:
            write(pad, "DELETE", "/participants/bob@beta.test")
        else:
            socket = Socket(beta.nodes[0], beta.tokens["bob"])
            socket.send(editors[pad].post("SECRET"))
            need(socket.expect("held", 20), f"it was not held: {socket.heard[-2:]}")
    time.sleep(20)
    need(host.admin("POST", "/end-recovery")[0] == 204, "the recovery was not ended")

    def history(pad: str) -> str:
        return str(alpha.ask("ann", "GET", f"/conversations/{pad}/changes?after=3")[1])

    within(45, lambda: all("SECRET" in it and "remove" in it for it in map(history, pads)), 1)
    need(all("remove" in history(pad) for pad in pads), history(pads[0]))
    if LEAVE:
        lost = [pad for pad in pads if "SECRET" not in history(pad)]
        return f"the post was refused in {lost}" if lost else None
    early = [pad for pad in pads if history(pad).index("SECRET") < history(pad).index("remove")]
    return f"the secret was saved while Cat could read it in {early}" if early else None


main(story)
