"""Short posts to large conversations, in turns or at once, must end no node.

A node has the smallest memory. Ten people each fill a conversation of their own to 56 MB, which is
within the limit. They take turns to post one word. Then the node is split, and all post at once.

With --control the node has 4 GiB.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import rig as harness
from rig import CONTROL, Rig, main, need, until

MEMORY = "4g" if CONTROL else "1280m"
harness.OPTIONS = "-XX:ActiveProcessorCount=4 -XX:TieredStopAtLevel=1 -XX:MaxRAM=" + MEMORY
PEOPLE = [f"u{i}" for i in range(10)]


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    node = alpha.nodes[0]
    for person in PEOPLE:
        alpha.add(person)
        path = f"/conversations/{alpha.create(person, person)}/messages"
        for _ in range(230):
            need(node.running(), "the node ended while the conversations were filled")
            spans = [{"text": "x", "attributes": {"link": f"http://a.test/{os.urandom(992).hex()}"}}
                     for _ in range(120)]
            alpha.save(person, "POST", path, {"spans": spans}, node)
    time.sleep(15)

    def post(person: str) -> int:
        return alpha.api(person, "POST", f"/conversations/alpha.test/{person}/messages",
                         {"text": "hello"}, node=node)[0]

    for number in range(6):
        if number == 3:
            node.cli("split", "--hosted", 7, "--yes")
            until("the domain serves", alpha.serves)
        with ThreadPoolExecutor(1 if number < 3 else len(PEOPLE)) as pool:
            print(list(pool.map(post, PEOPLE)), flush=True)
        time.sleep(3)
        if not node.running():
            return f"the node ended: {node.log().splitlines()[-1]}"
    for person in PEOPLE:
        alpha.post(person, f"alpha.test/{person}", "still here", node)
    return None


main(story)
