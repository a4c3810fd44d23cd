#!/usr/bin/env python3
"""A search misses a word of a long message if text before it is deleted while it runs.

The word is in the message at every version. With --control the text comes and goes after the word.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import rig

ANN, PIECE, BEFORE = "ann@alpha.test", 20_000, 30_000


def scenario(fed: rig.Federation, control: bool) -> str | None:
    path = rig.C + fed.create(ANN, "log")
    message = f"{path}/messages/{fed.must(ANN, 'GET', path)['messages'][0]['id']}"

    def edit(version: int, **change: object) -> int:
        body = {"version": version, "edits": [change]}
        return int(fed.must(ANN, "PATCH", message, body)["version"])

    def churn(version: int) -> None:
        position = BEFORE + 5 if control else 0
        for _ in range(150):
            version = edit(version, position=position, insert="y" * PIECE)
            time.sleep(0.05)
            version = edit(version, position=position, delete=PIECE)

    version = edit(1, position=0, insert="é" * BEFORE)
    found = []
    with ThreadPoolExecutor() as pool:
        edits = pool.submit(churn, version)
        while not edits.done():
            found.append(bool(fed.must(ANN, "GET", rig.C[:-1] + "?q=hello")["conversations"]))
        edits.result()
    return None if all(found) else f"{found.count(False)} of {len(found)} searches missed it"


rig.run(scenario, domains=1)
