"""One try of a successor gets a final 404, and another try with the same key makes it.

Bob asks for a successor of a long conversation. While that call runs, Ann removes him and he
repeats it. It is a race, so it is tried with several delays.

--control: he repeats it once the first try has its answer.

Tags: known issue
"""

import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Rig, main


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    alpha.add("ann")
    alpha.add("bob")
    node, path = alpha.nodes[0], "/conversations/" + alpha.create("ann", "plan")
    for _ in range(10):
        alpha.save("ann", "POST", path + "/messages", {"text": "some words\n" * 5000})
    bob, wrong = path + "/participants/bob@alpha.test", []
    with ThreadPoolExecutor(1) as pool:
        for i, delay in enumerate([0.005, 0.01, 0.02, 0.04] * 4):
            alpha.save("ann", "PUT", bob, {"role": "editor"})
            call = "bob", "POST", path + "/successor", {"name": f"next{i}"}, f"k{i}", node
            first = pool.submit(alpha.ask, *call)
            time.sleep(delay)
            alpha.save("ann", "DELETE", bob, node=node)
            if CONTROL:
                first.result()
            codes = alpha.ask(*call)[0], first.result()[0]
            exists = alpha.ask("bob", "GET", f"/conversations/alpha.test/next{i}")[0] == 200
            if exists and 404 in codes:
                wrong.append(codes)
    return f"{len(wrong)} of 16 successors exist, after {wrong}" if wrong else None


main(story)
