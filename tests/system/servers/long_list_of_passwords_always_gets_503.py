"""A list of accounts with passwords gets 503 on every try, although its caller waits.

The nodes are a round trip of 20 ms apart. The operator posts 350 accounts, of the 2,000 allowed.
Each is looked up in its own round trip, and those count towards the 6 s after which a write is
taken for given up.

Right: 204. Wrong: 503 "waited too long", twice, and no account is made.

--control: the nodes are no distance apart.
"""

import contextlib
import http.client
import json
import queue
import socket
import time

from links import start
from rig import CONTROL, Node, Rig, main

ACCOUNTS = 350
ONE_WAY_S = 0 if CONTROL else 0.01


def pump(source: socket.socket, sink: socket.socket) -> None:
    line: queue.Queue[tuple[float, bytes]] = queue.Queue()

    def deliver() -> None:
        with contextlib.suppress(OSError), sink:
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while (piece := line.get())[1]:
                time.sleep(max(0, piece[0] - time.monotonic()))
                sink.sendall(piece[1])

    start(deliver)
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            line.put((time.monotonic() + ONE_WAY_S, data))
    line.put((0, b""))


def delay(door: socket.socket, port: int) -> None:
    while True:
        with contextlib.suppress(OSError):
            ends = door.accept()[0], socket.create_connection(("127.0.0.1", port))
            start(pump, *ends)
            start(pump, *reversed(ends))


def post(node: Node) -> tuple[int, bytes]:
    listed = [{"name": f"user{i}", "password": f"password-{i}"} for i in range(ACCOUNTS)]
    link = http.client.HTTPConnection("127.0.0.1", node.port, timeout=300)
    link.request("POST", "/admin/accounts", json.dumps(listed),
                 {"Authorization": "Bearer " + node.secret, "Content-Type": "application/json"})
    answer = link.getresponse()
    return answer.status, answer.read()


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    for node in alpha.nodes:
        real, door = node.port + 3, node.port + 50
        start(delay, socket.create_server(("127.0.0.1", door)), real)
        for other in alpha.nodes:
            if other is not node:
                other.config.write_text(other.config.read_text().replace(f':{real}"', f':{door}"'))
    rig.federate()
    for _ in range(2):
        began = time.monotonic()
        code, said = post(alpha.leader())
        print(code, said, f"after {time.monotonic() - began:.0f} s")
        if code == 204:
            return None
    return f"two tries got {code}; the accounts are {alpha.leader().admin('GET', '/accounts')[1]}"


main(story)
