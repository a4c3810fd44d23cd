#!/usr/bin/env python3
"""`PUT C/read` at a follower answers 400 for a version that the host has saved.

Ann posts twice in a conversation that nobody at beta watches, so the second post travels about 2 s
late. Bob names its version in `PUT C/read`. Naming a version fetches it (F24), so that must not be
a 400. There is no fault. With --control Bob first names the version in `GET C?version=`.
"""

import time

import rig

ANN, BOB = "ann@alpha.test", "bob@beta.test"


def scenario(fed: rig.Federation, control: bool) -> str | None:
    node, denied = fed.nodes["beta.test"][0], []
    for i in range(5):
        path = rig.C + fed.create(ANN, f"c{i}", BOB)
        rig.until(
            "the invitation arrives",
            lambda: len(fed.must(BOB, "GET", rig.C[:-1])["conversations"]) > i,
        )
        fed.must(ANN, "POST", path + "/messages", {"text": "one"})
        version = fed.must(ANN, "POST", path + "/messages", {"text": "two"})["version"]
        time.sleep(0.3)
        if control:
            fed.must(BOB, "GET", f"{path}?version={version}")
        status, answer = fed.call(BOB, node, "PUT", path + "/read", {"version": version})
        if status == 400:
            denied.append(f"version {version}: {answer['message']}")
        elif status not in (204, 503):
            raise rig.SetupError(f"{status} {answer}")
    return f"{len(denied)} of 5 marks got 400, such as for {denied[0]}" if denied else None


rig.run(scenario, domains=2)
