"""A backup and the index each hold a document of their own, which must end no node.

A node has the smallest memory and several shards. It has three conversations at its limit, and two
of the largest that are indexed. People post to all at once, while backups follow each other.

With --control the node has 4 GiB.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import rig as harness
from rig import CONTROL, Rig, main, until

MEMORY = "4g" if CONTROL else "1280m"
harness.OPTIONS = "-XX:ActiveProcessorCount=4 -XX:TieredStopAtLevel=1 -XX:MaxRAM=" + MEMORY
POSTS = {"u0": 255, "u1": 255, "u2": 255, "u3": 65, "u4": 65}


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    node = alpha.nodes[0]
    node.cli("split", "--hosted", 4, "--yes")
    until("the domain serves", alpha.serves)
    for person, posts in POSTS.items():
        alpha.add(person)
        path = f"/conversations/{alpha.create(person, person)}/messages"
        for _ in range(posts):
            spans = [{"text": "x", "attributes": {"link": f"http://a.test/{os.urandom(992).hex()}"}}
                     for _ in range(120)]
            alpha.save(person, "POST", path, {"spans": spans}, node)
    end = time.monotonic() + 60

    def post(person: str) -> None:
        path = f"/conversations/alpha.test/{person}/messages"
        while time.monotonic() < end and node.running():
            alpha.api(person, "POST", path, {"text": "hello"}, node=node)

    with ThreadPoolExecutor(len(POSTS)) as pool:
        pool.map(post, POSTS)
        backup = rig.folder / "backup"
        code, said = 0, ""
        while time.monotonic() < end and code == 0:
            code, said = node.cli("backup", backup, check=False)
            backup.unlink(missing_ok=True)
    if not node.running():
        return f"the node ended: {node.log().splitlines()[-1]}"
    return f"a backup failed: {said}" if code else None


main(story)
