"""Prints the TCP packets of some nodes on one machine: packets.py SECONDS PID...

Figures are for each second and node, between the nodes and with everything else. A packet with
data is about one write. Needs `ss`, from iproute2.
"""

import re
import subprocess
import sys
import time
from collections import Counter

FIGURES = ("data_segs_out", "segs_out", "segs_in")


def read(pids: set[str]) -> dict[tuple[str, str], Counter[str]]:
    listing = subprocess.run(
        ["ss", "-HOtinp", "state", "established"], capture_output=True, text=True, check=True
    )
    sockets = {}
    for line in listing.stdout.splitlines():
        if pids & set(re.findall(r"pid=(\d+)", line)):
            near, far = (address.rsplit(":", 1)[1] for address in line.split()[2:4])
            counts = re.findall(r"(\w*segs_\w+):(\d+)", line)
            sockets[near, far] = Counter({name: int(count) for name, count in counts})
    return sockets


def main() -> None:
    pids = set(sys.argv[2:])
    start = time.monotonic()
    before = read(pids)
    time.sleep(float(sys.argv[1]))
    seconds = time.monotonic() - start
    after = read(pids)
    for name, between in ("between nodes", True), ("with others", False):
        sockets = [ends for ends in after if (ends[::-1] in after) == between]
        total = sum((after[ends] - before.get(ends, Counter()) for ends in sockets), Counter[str]())
        print(f"{name}: {len(sockets) / len(pids):.0f} sockets,", *(
            f"{figure} {total[figure] / seconds / len(pids):.0f}" for figure in FIGURES
        ))


main()
