"""What a forked copy holds behind a gap slows everyone else of its domain, for good.

Two people's first keys are saved. The host is restored from before them, so Beta's copy stops.
Each pastes 10 MB in the open editor, which the host can never save. Eve, also of Beta, then sends
bursts of 40 keys in another conversation. Each should be saved in a moment.

--control: nobody pastes.
"""

import time

import links
from rig import CONTROL, Rig, each, main, need, until, within
from sockets import Socket, Writer


def hears(socket: Socket, kind: str, number: int) -> bool:
    socket.heard.clear()
    return within(60, lambda: socket.expect("nothing", 0.02) or any(
        it["number"] >= number for it in socket.all(kind)), 0)


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    each(beta.add, ("bob", "dan", "eve"))
    pad = alpha.create("ann", "pad", "bob@beta.test", "dan@beta.test")
    path, host = f"/conversations/{pad}", alpha.nodes[0]
    beta.save("bob", "GET", path)
    host.cli("backup", rig.folder / "backup")
    editors = {name: Writer(f"{name}@beta.test", pad) for name in ("bob", "dan")}
    for name, editor in editors.items():
        (socket := Socket(beta.nodes[0], beta.tokens[name])).send(editor.post("one"))
        need(socket.expect("saved", 20), "a first key was not saved")
    beta.stop()
    alpha.stop()
    host.cli("restore", rig.folder / "backup", "--keep-tokens")
    alpha.start()
    until("the recovery is ended", lambda: host.admin("POST", "/end-recovery")[0] == 204)
    for text in "abc":
        alpha.post("ann", pad, text)
    beta.start()
    until("it is stopped", lambda: beta.save("bob", "GET", path)["copy"]["state"] == "stopped")
    other = alpha.create("ann", "other", "eve@beta.test")
    beta.save("eve", "GET", f"/conversations/{other}")

    def paste(name: str) -> None:
        socket = Socket(beta.nodes[0], beta.tokens[name])
        for last in range(11, 312, 10):
            socket.send(*(editors[name].post(links.text(32000)) for _ in range(10)))
            need(hears(socket, "held", last), f"it was not held: {socket.heard[-1:]}")

    if not CONTROL:
        each(paste, editors)
    time.sleep(35)
    eve, socket = Writer("eve@beta.test", other), Socket(beta.nodes[0], beta.tokens["eve"])
    took = []
    for burst in range(1, 21):
        began = time.monotonic()
        socket.send(*(eve.post("k") for _ in range(40)))
        hears(socket, "saved", 40 * burst)
        took.append(round(time.monotonic() - began, 1))
        if took[-1] > 10:
            break
        time.sleep(1.5)
    print("seconds:", took)
    return f"40 keys took {max(took)} s" if max(took) > 2 else None


main(story)
