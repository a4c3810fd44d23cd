"""Many accounts' reads that wait for a silent host make a read of a local conversation fail.

A domain's own conversations must carry on. With --control the link stays up.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import links
from rig import CONTROL, Rig, each, main

NAMES = [f"user{i}" for i in range(100)]


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 3)
    rig.federate()
    each(beta.add, [*NAMES, "cat"])
    node, local = beta.nodes[0], beta.create("cat", "near")
    if not CONTROL:
        links.cut(rig, alpha)
    end = time.monotonic() + 12

    def ask(name: str) -> None:
        while time.monotonic() < end:
            beta.texts(name, "alpha.test/new", node)
            time.sleep(1)

    with ThreadPoolExecutor(len(NAMES)) as pool:
        for name in NAMES:
            pool.submit(ask, name)
        while (start := time.monotonic()) < end:
            texts = beta.texts("cat", local, node)
            if (seconds := time.monotonic() - start) > 4 or texts != ["first"]:
                return f"a local read got {texts} after {seconds:.1f} s"
            time.sleep(0.1)
    return None


main(story)
