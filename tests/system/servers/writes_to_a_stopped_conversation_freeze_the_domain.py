"""A program's writes to one stopped conversation freeze its whole domain, for good.

Beta removes Gamma's root, so a conversation in which Gamma then writes stops there. A program of
Bob's goes on to edit its status message 6,000 times, and to post up to 3,000 times. It then ends.
Cat, who has no part in that, should be able to post to her own conversation as before.

--control: the conversation is not stopped, and the writes are held since its host is down.
--old: beta runs 0.4.0.
"""

import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, LATTICE, Rig, main, need, release, until

EDITS, POSTS = 6000, 3000


def story(rig: Rig) -> str | None:
    alpha, gamma = rig.domain("alpha.test", 1), rig.domain("gamma.test", 1)
    beta = rig.domain("beta.test", 3 if "--three" in sys.argv else 1,
                      release("0.4.0") if "--old" in sys.argv else LATTICE)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    beta.add("cat")
    gamma.add("gus")
    pad, own = alpha.create(
        "ann", "pad", "bob@beta.test", "gus@gamma.test"), beta.create("cat", "own")
    path = f"/conversations/{pad}"
    beta.post("bob", pad, "Status: ")
    read = beta.save("bob", "GET", path)
    if CONTROL:
        alpha.stop()
    else:
        beta.tool("trust", "remove", gamma.name)
        time.sleep(8)
        gamma.post("gus", pad, "hello")
        until("it is stopped", lambda: beta.save("bob", "GET", path)["copy"]["state"] == "stopped")
    gamma.stop()
    edit = {"version": read["version"], "edits": [{"position": 8, "insert": "."}]}
    writes = (EDITS * [("PATCH", f"/messages/{read['messages'][1]['id']}", edit)]
              + POSTS * [("POST", "/messages", {"text": "report"})])
    end = time.monotonic() + 150

    def write(n: int) -> int:
        method, tail, body = writes[n]
        if time.monotonic() > end:
            return -1
        return beta.api("bob", method, f"{path}{tail}?wait=0", body, f"k{n}",
                        beta.nodes[n % len(beta.nodes)])[0]

    with ThreadPoolExecutor(12) as pool:
        codes = Counter(pool.map(write, range(len(writes))))
    print("Bob's answers:", codes, flush=True)
    need(codes[202] > EDITS, "too few writes were held")
    time.sleep(20)
    waits = []
    for _ in range(20):
        began = time.monotonic()
        code = beta.api("cat", "POST", f"/conversations/{own}/messages", {"text": "x"},
                        node=beta.nodes[0])[0]
        waits.append((code, round(time.monotonic() - began, 1)))
        time.sleep(0.5)
    print("Cat's posts:", waits, "term", beta.nodes[0].status().get("term"))
    slow = [wait for wait in waits if wait[0] != 201 or wait[1] > 1]
    return f"{len(slow)} of Cat's 20 posts failed or took over a second" if len(slow) > 3 else None


main(story)
