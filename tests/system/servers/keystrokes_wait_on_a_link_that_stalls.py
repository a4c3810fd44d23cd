"""On a wide link that often stalls, the keystrokes among pastes wait for seconds.

A proxy between the host and the relay has no limit on its speed, but holds everything for 60 ms
at a time on average, and for two thirds of all time. The host takes that for a queue of its own
making, and sends to its eight peers ever more slowly. With --control the proxy never stalls.
"""

import os
import random
import re
import threading
import time

import links
import rig

PEERS, SECONDS, LONGEST_SECONDS = 8, 40, 3
STALL_SECONDS = float(os.environ.get("STALL_SECONDS", 0.06))
PASTE_BYTES, PASTES_PER_SECOND = 4000, 25


def stall(flowing: threading.Event) -> None:
    chance = random.Random(1)
    while True:
        time.sleep(chance.expovariate(2 / STALL_SECONDS))
        flowing.clear()
        time.sleep(chance.expovariate(1 / STALL_SECONDS))
        flowing.set()


def pace(node: rig.Node) -> str:
    metrics = rig.call(node.port, "GET", "/metrics", node.secret)[1].decode()
    found = re.search(r'held\{queue="pace_bytes_per_second"\} (\S+)', metrics)
    return f"{float(found[1]) / 1000:.0f} kB/s" if found else "an unknown pace"


def story(r: rig.Rig) -> str | None:
    host, *peers = [r.domain(f"d{number}.test", 1) for number in range(1 + PEERS)]
    flowing = threading.Event()
    flowing.set()
    links.put_behind_proxy(r, host, 4 << 20, lambda _: flowing.wait())
    links.federate(r)
    notes = host.create("ann", "notes", *(f"ann@{peer.name}" for peer in peers))
    readers = [links.Reader(peer, notes) for peer in peers]
    links.keystroke(host, notes, readers)
    if not rig.CONTROL:
        links.start(stall, flowing)

    def paste() -> None:
        while time.monotonic() < began + SECONDS:
            host.post("ann", notes, links.text(PASTE_BYTES))
            time.sleep(1 / PASTES_PER_SECOND)

    began, longest = time.monotonic(), 0.0
    paster = links.start(paste)
    while paster.is_alive():
        time.sleep(1)
        wait = links.keystroke(host, notes, readers)
        longest = max(longest, wait)
        print(f"{time.monotonic() - began:.0f} s: waited {wait:.1f} s, at {pace(host.nodes[0])}")
    return f"a keystroke waited {longest:.1f} s" if longest > LONGEST_SECONDS else None


rig.main(story)
