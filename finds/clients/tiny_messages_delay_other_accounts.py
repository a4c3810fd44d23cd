"""One account's frames of tiny messages delay another account's calls on that node by seconds.

It sends a million opens without a name, a million closes, and one message of two million cursors.
With --control each frame is one Close of the same size.
"""

import contextlib
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Account, Federation, run
from sockets import field, frame, signed_in

FLOODS = [field(1, field(2, b"")) * 1_000_000,
          field(1, field(3, b"")) * 1_000_000,
          field(1, field(5, field(2, b"") * 2_000_000))]
SOCKETS = 6
LONGEST_SECONDS = 0.5


def drain(link: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while link.recv(1 << 20):
            pass


def flood(account: Account, messages: bytes, end: float) -> None:
    while time.monotonic() < end:
        with contextlib.suppress(OSError), signed_in(account) as link:
            threading.Thread(target=drain, args=[link], daemon=True).start()
            while time.monotonic() < end:
                link.sendall(frame(field(1, field(3, b"x" * 4_000_000)) if CONTROL else messages))


def check(federation: Federation) -> str | None:
    ann, bob = (federation.account(name, "alpha.test") for name in ("ann", "bob"))
    for _ in range(50):
        bob.must("GET", "conversations")
    end = time.monotonic() + 15
    waits = []
    with ThreadPoolExecutor(SOCKETS) as pool:
        for number in range(SOCKETS):
            pool.submit(flood, ann, FLOODS[number % len(FLOODS)], end)
        while (began := time.monotonic()) < end:
            bob.call("GET", "conversations")
            waits.append(time.monotonic() - began)
            time.sleep(0.05)
    waits.sort()
    print(f"{len(waits)} calls: median {waits[len(waits) // 2]:.3f} s, worst {waits[-1]:.3f} s")
    return f"another account's call took {waits[-1]:.1f} s" if waits[-1] > LONGEST_SECONDS else None


run(check, domains=1)
