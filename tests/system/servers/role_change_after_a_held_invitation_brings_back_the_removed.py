"""A change of role that follows its author's held invitation adds someone whom the owner removed.

Bob's domain reaches the host, but hears nothing. He invites Dan as an editor, which the host
saves. Ann removes Dan. Bob, whose invitation is still held, then lowers Dan to a reader.

--control: Dan was a reader from the start, so Bob's copy lists him.
"""

import contextlib
import socket
import threading

from links import start
from rig import CONTROL, Rig, main, need, until


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    hears, door = threading.Event(), socket.create_server(("127.0.0.1", rig.base + 99))
    hears.set()

    def pump(source: socket.socket, sink: socket.socket, inward: bool) -> None:
        with contextlib.suppress(OSError), sink:
            while data := source.recv(65536):
                if inward:
                    hears.wait()
                sink.sendall(data)

    def accept() -> None:
        while True:
            with contextlib.suppress(OSError):
                ends = door.accept()[0], socket.create_connection(("127.0.0.1", rig.base))
                start(pump, *ends, False)
                start(pump, *reversed(ends), True)

    start(accept)
    config = beta.nodes[0].config
    config.write_text(config.read_text().replace(f':{rig.base}"', f':{rig.base + 99}"'))
    rig.federate()
    alpha.add("ann")
    alpha.add("dan")
    beta.add("bob")
    plan = alpha.create("ann", "plan")
    path = "/conversations/" + plan
    dan = path + "/participants/dan@alpha.test"
    if CONTROL:
        alpha.save("ann", "PUT", dan, {"role": "reader"})
    alpha.save("ann", "PUT", path + "/participants/bob@beta.test", {"role": "owner"})
    beta.save("bob", "GET", path)
    beta.post("bob", plan, "hello")

    def send(role: str, wait: int) -> int:
        return beta.ask("bob", "PUT", f"{dan}?wait={wait}", {"role": role}, role)[0]

    hears.clear()
    need(send("editor", 0) == 202, "the invitation was not held")
    invited = {"address": "dan@alpha.test", "role": "editor"}
    until("the host has it", lambda: invited.items() <= next(
        (one for one in alpha.ask("ann", "GET", path)[1]["participants"]
         if one["address"] == "dan@alpha.test"), {}).items())
    alpha.save("ann", "DELETE", dan)
    alpha.post("ann", plan, "SECRET")
    need(send("reader", 0) == 202, "the change was not held")
    hears.set()
    until("it is answered", lambda: send("reader", 5) != 202)
    read = alpha.read("dan", plan)
    return None if read == 404 else f"Bob's change got {send('reader', 0)}, and Dan reads {read}"


main(story)
