"""One account's frames of tiny messages delay another account's calls on that node by seconds.

It sends a million opens without a name, a million closes, and one message of two million cursors.
With --control each frame is one Close of the same size.
"""

import contextlib
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from links import field, start
from rig import CONTROL, HarnessError, Node, Rig, each, main
from sockets import Socket

FLOODS = [field(1, field(2, b"")) * 1_000_000,
          field(1, field(3, b"")) * 1_000_000,
          field(1, field(5, field(2, b"") * 2_000_000))]
SOCKETS = 6
LONGEST_SECONDS = 0.5


def drain(link: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while link.recv(1 << 20):
            pass


def flood(node: Node, token: str, frame: bytes, end: float) -> None:
    while time.monotonic() < end:
        with contextlib.suppress(OSError, HarnessError), (client := Socket(node, token)).link:
            start(drain, client.link)
            while time.monotonic() < end:
                client.send_frame(field(1, field(3, b"x" * 4_000_000)) if CONTROL else frame)


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    each(alpha.add, ("ann", "bob"))
    node = alpha.nodes[0]
    for _ in range(50):
        alpha.save("bob", "GET", "/conversations", node=node)
    end = time.monotonic() + 15
    waits = []
    with ThreadPoolExecutor(SOCKETS) as pool:
        for number in range(SOCKETS):
            pool.submit(flood, node, alpha.tokens["ann"], FLOODS[number % len(FLOODS)], end)
        while (began := time.monotonic()) < end:
            alpha.save("bob", "GET", "/conversations", node=node)
            waits.append(time.monotonic() - began)
            time.sleep(0.05)
    waits.sort()
    print(f"{len(waits)} calls: median {waits[len(waits) // 2]:.3f} s, worst {waits[-1]:.3f} s")
    return f"another account's call took {waits[-1]:.1f} s" if waits[-1] > LONGEST_SECONDS else None


main(story)
