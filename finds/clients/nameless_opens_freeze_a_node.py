"""One account's frames of a million Opens without a name hold a node's loop for many seconds.

With --control each frame is one Close of the same size.
"""

import contextlib
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Account, Federation, run

SOCKETS = 7
UPGRADE = (b"GET /v1/socket HTTP/1.1\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
           b"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n")


def field(number: int, value: bytes) -> bytes:
    head, size = bytearray([number << 3 | 2]), len(value)
    while size > 127:
        head.append(size & 127 | 128)
        size >>= 7
    return bytes(head) + bytes([size]) + value


def frame(data: bytes) -> bytes:
    size = bytes([128 | len(data)]) if len(data) < 126 else b"\xff" + len(data).to_bytes(8, "big")
    return b"\x82" + size + bytes(4) + data


def flood(account: Account, end: float) -> None:
    opens = field(1, field(3, b"x" * 4_000_000)) if CONTROL else field(1, field(2, b"")) * 1_000_000
    hello = field(1, field(1, b"\x08\x01" + field(2, account.token.encode())))
    while time.monotonic() < end:
        with contextlib.suppress(OSError):
            with socket.create_connection(("127.0.0.1", account.port), timeout=30) as link:
                link.sendall(UPGRADE)
                link.recv(4096)
                link.sendall(frame(hello))
                link.recv(4096)
                while time.monotonic() < end:
                    link.sendall(frame(opens))


def check(federation: Federation) -> str | None:
    ann, bob = (federation.account(name, "alpha.test") for name in ("ann", "bob"))
    end = time.monotonic() + 15
    with ThreadPoolExecutor(SOCKETS) as pool:
        for _ in range(SOCKETS):
            pool.submit(flood, ann, end)
        while (began := time.monotonic()) < end:
            try:
                bob.call("GET", "conversations")
            except OSError as error:
                return f"another account's call failed: {error}"
            if (seconds := time.monotonic() - began) > 5:
                return f"another account's call took {seconds:.0f} s"
            time.sleep(0.1)
    return None


run(check, domains=1)
