#!/usr/bin/env python3
"""An account that is newer than its invitation has its delta deferred, however often it is sent.

It is a stranger, so it must be refused with `not_participant`, as it is for a name that does not
exist. The difference shows it that the conversation exists. With --control it was never invited.
"""

import time

import rig

ANN, NEW, TOKEN = "ann@alpha.test", "new@beta.test", "new." + "a" * 24


def answer(fed: rig.Federation, conversation: str) -> str:
    socket = rig.Socket(fed.nodes["beta.test"][0].port, TOKEN)
    delta = rig.Writer(NEW, conversation).post("hello")
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        socket.send(delta)
        if refusal := socket.expect("refused", 1.5):
            return str(refusal[4].decode())
    return f"only {[kind for kind, _ in socket.heard].count('deferred')} deferrals"


def scenario(fed: rig.Federation, control: bool) -> str | None:
    conversation = fed.create(ANN, "secret", "bob@beta.test", *([] if control else [NEW]))
    fed.must("bob@beta.test", "GET", rig.C + conversation)
    fed.admin("beta.test", "POST", "accounts", [{"name": "new", "token": TOKEN}])
    absent, present = answer(fed, "alpha.test/absent"), answer(fed, conversation)
    if absent != "not_participant":
        raise rig.SetupError("a name that does not exist got " + absent)
    return None if present == absent else f"it got {present}, and {absent} for an unused name"


rig.run(scenario, domains=2)
