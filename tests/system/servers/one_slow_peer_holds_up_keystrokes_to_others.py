"""While one peer catches up over a thin link, keystrokes to another wait, on a link with room.

Gamma's link carries 256 kbit/s. The host takes its queue for one on its own link, and lowers the
pace that all its peers share. So beta waits for a few pastes and the keystroke behind them. With
--control gamma's link is wide. With DELAY_SECONDS it is wide, but the relay begins to delay its
frames by that much. With HOLD_SECONDS the relay holds them for that long, and then lets them go.
"""

import os
import threading
import time

import links
import rig

DELAY_SECONDS = int(os.environ.get("DELAY_SECONDS", 0))
HOLD_SECONDS = int(os.environ.get("HOLD_SECONDS", 0))
BYTES_PER_SECOND, LONGEST_SECONDS = 32_000, 3


def story(r: rig.Rig, slow_names: tuple[str, ...] = ("gamma",)) -> str | None:
    alpha, beta, *slow = (r.domain(name + ".test", 1) for name in ("alpha", "beta", *slow_names))
    if not (rig.CONTROL or DELAY_SECONDS or HOLD_SECONDS):
        for peer in slow:
            links.put_behind_proxy(r, peer, 1000, lambda size: time.sleep(size / BYTES_PER_SECOND))
    links.federate(r)
    near = alpha.create("ann", "near", "ann@beta.test")
    far = alpha.create("ann", "far", *(f"ann@{peer.name}" for peer in slow))
    reader = links.Reader(beta, near)
    for peer in slow:
        links.Reader(peer, far)
    done = threading.Event()

    def write_far() -> None:
        while not done.wait(0.05):
            alpha.post("ann", far, links.text(3000))

    writer = links.start(write_far)
    time.sleep(3)
    if DELAY_SECONDS:
        links.impair(r, [40, 1000 * DELAY_SECONDS, 40])
    if HOLD_SECONDS:
        links.control(r, links.field(2, links.field(1, b"gamma.test") + b"\x10\x01"))
        time.sleep(HOLD_SECONDS)
        links.mend(r, r.domains[2])
    longest = 0.0
    for _ in range(4):
        time.sleep(15)
        for _ in range(2):
            alpha.post("ann", near, links.text(200_000))
        wait = links.keystroke(alpha, near, [reader])
        longest = max(longest, wait)
        print(f"waited {wait:.1f} s")
    done.set()
    writer.join()
    return f"a keystroke waited {longest:.1f} s" if longest > LONGEST_SECONDS else None


if __name__ == "__main__":
    rig.main(story)
