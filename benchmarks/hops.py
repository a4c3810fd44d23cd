#!/usr/bin/env python3
"""Times a datagram that does no work, on a round trip through randomly chosen machines.

Beside a run, it shows what the machines and their network add to a keystroke with as many hops.
Start it on every machine, with the same arguments but for the first. Each prints its own trips.

usage: hops.py OWN_HOST PORT SECONDS HOPS HOST...
"""
import random
import socket
import sys
import threading
import time

TRIPS_PER_SECOND = 10
LONGEST_TRIP_S = 3


def forward(port: socket.socket, number: int, addresses: list[str], trips: list[float]) -> None:
    """A datagram is its start, and the places in `addresses` that it has yet to visit."""
    while True:
        start, *route = port.recv(1024).split()
        if route:
            port.sendto(b" ".join([start, *route[1:]]), (addresses[int(route[0])], number))
        else:
            trips.append((time.monotonic() - float(start)) * 1000)


def main(own: str, number: int, seconds: int, hops: int, hosts: list[str]) -> None:
    addresses = [socket.gethostbyname(host) for host in hosts]
    here = hosts.index(own)
    others = [place for place in range(len(hosts)) if place != here]
    port = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    port.bind((addresses[here], number))
    trips: list[float] = []
    threading.Thread(target=forward, args=(port, number, addresses, trips), daemon=True).start()
    time.sleep(LONGEST_TRIP_S)
    sent = seconds * TRIPS_PER_SECOND
    for _ in range(sent):
        first, *route = *random.sample(others, hops - 1), here
        datagram = " ".join(map(str, [time.monotonic(), *route]))
        port.sendto(datagram.encode(), (addresses[first], number))
        time.sleep(random.uniform(0, 2 / TRIPS_PER_SECOND))
    time.sleep(2 * LONGEST_TRIP_S)
    times = sorted(trips)
    shares = (f"p{share} {times[len(times) * share // 100]:.0f}" for share in (50, 90, 99))
    print(*shares, f"ms, lost {sent - len(times)} of {sent}")


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), int(sys.argv[4]), sys.argv[5:])
