#!/usr/bin/env python3
"""Many accounts' reads that wait for a silent host make a read of a local conversation fail.

A domain's own conversations must carry on. With --control the link stays up.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import rig

CAT, NAMES = "cat@beta.test", [f"user{i}" for i in range(100)]


def scenario(fed: rig.Federation, control: bool) -> str | None:
    tokens = [name + "." + "a" * 24 for name in NAMES]
    accounts = [{"name": name, "token": token} for name, token in zip(NAMES, tokens)]
    fed.admin("beta.test", "POST", "accounts", accounts)
    node, local = fed.nodes["beta.test"][0], rig.C + fed.create(CAT, "near")
    if not control:
        fed.link_down("alpha.test")
    end = time.monotonic() + 12

    def ask(token: str) -> None:
        while time.monotonic() < end:
            rig.request(node.port, "GET", rig.C + "alpha.test/new", token)
            time.sleep(1)

    with ThreadPoolExecutor(len(tokens)) as pool:
        for token in tokens:
            pool.submit(ask, token)
        while (start := time.monotonic()) < end:
            status = fed.call(CAT, node, "GET", local)[0]
            if (seconds := time.monotonic() - start) > 4 or status != 200:
                return f"a local read got {status} after {seconds:.1f} s"
            time.sleep(0.1)
    return None


rig.run(scenario, domains=2)
