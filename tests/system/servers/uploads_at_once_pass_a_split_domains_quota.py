"""Uploads that overlap still get a quota for each shard.

An account may store 4 MiB, and the domain has several shards. Ann uploads 3 MiB to each of six
conversations at once.

Right: at most one is taken. Wrong: one for each shard is.

--control: the domain is not split.
"""

import os

import shards
from rig import CONTROL, Rig, each, main


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    shards.allow_splits(alpha)
    for node in alpha.nodes:
        node.config.write_text("files.account_mib = 4\n" + node.config.read_text())
    rig.federate()
    alpha.add("ann")
    for shard in () if CONTROL else (0, 1):
        shards.split(alpha, shard)
    pads = [alpha.create("ann", f"pad{n}") for n in range(6)]
    codes: list[int] = []

    def upload(pad: str) -> None:
        path = f"/conversations/{pad}/files?name=a.bin"
        codes.append(alpha.api("ann", "POST", path, os.urandom(3 << 20))[0])

    each(upload, pads)
    print(codes)
    taken = 3 * sum(code in (200, 201) for code in codes)
    return f"{taken} MiB were taken under a quota of 4" if taken > 4 else None


main(story)
