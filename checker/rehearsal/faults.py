"""Kills and pauses nodes and relays, one fault after another."""

import time
from random import Random
from signal import SIGKILL

from checker.rehearsal.servers import Servers


def strike(servers: Servers, random: Random, seconds: int) -> None:
    until = time.monotonic() + seconds
    while time.monotonic() < until:
        nodes = random.choice(list(servers.nodes.values()))
        node = random.choice(nodes)
        fault, victims = random.choice(
            [("pause", [node]), ("kill", [node])] * 2
            + [("kill", nodes), ("kill", servers.relays), ("kill", [random.choice(servers.relays)])]
        )
        print(fault, *(f"{it.configuration.parent.name}/{it.configuration.stem}" for it in victims))
        if fault == "pause":
            node.pause(random.uniform(0.5, 6))
        else:
            for victim in victims:
                victim.stop(SIGKILL)
            time.sleep(random.uniform(0, 3))
            for victim in victims:
                victim.start()
        time.sleep(random.uniform(0, 2))
    servers.await_all()
