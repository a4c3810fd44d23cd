#!/usr/bin/env python3
"""`POST /conversations` answers 404 under a key whose post to that name got 404.

A bot posts an event, and creates the conversation if there is none, with the event's id as its key.
Another request under a used key must be told `key_reused`. With --control the creation has a new
key.
"""

import rig

ANN = "ann@alpha.test"


def scenario(fed: rig.Federation, control: bool) -> str | None:
    node = fed.nodes["alpha.test"][0]
    status, _ = fed.call(ANN, node, "POST", rig.C + "alpha.test/log/messages", {"text": "x"}, "k")
    if status != 404:
        raise rig.SetupError(f"the post got {status}")
    body = {"name": "log", "text": "x"}
    status, answer = fed.call(ANN, node, "POST", rig.C[:-1], body, "new" if control else "k")
    return None if status == (201 if control else 422) else f"the creation got {status} {answer}"


rig.run(scenario, domains=1)
