"""One account's frames of a million Opens without a name hold a node's loop for many seconds.

With --control each frame is one Close of the same size.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Account, Federation, run
from sockets import field, frame, signed_in

SOCKETS = 7


def flood(account: Account, end: float) -> None:
    opens = field(1, field(3, b"x" * 4_000_000)) if CONTROL else field(1, field(2, b"")) * 1_000_000
    while time.monotonic() < end:
        with contextlib.suppress(OSError), signed_in(account) as link:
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
