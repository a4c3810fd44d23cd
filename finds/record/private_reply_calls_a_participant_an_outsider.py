#!/usr/bin/env python3
"""A private reply to someone whom the parent's host has just added gets a final 403.

The relay's delay is 100 ms, and nothing fails. Ann adds Cat at alpha, and is told that it is saved.
Bob, at beta, then starts a private reply with Cat, who is no outsider (A11). With --control he
first waits for that version to arrive.
"""

import struct

import rig
from rig import field

ANN, BOB, CAT = "ann@alpha.test", "bob@beta.test", "cat@beta.test"


def scenario(fed: rig.Federation, control: bool) -> str | None:
    names = b"".join(field(1, name) for name in fed.nodes)
    unlimited = b"\x49" + struct.pack("<d", float("inf"))
    fed.control(field(1, names + field(2, bytes([100])) + unlimited))
    denied = []
    for i in range(5):
        parent = fed.create(ANN, f"c{i}", BOB)
        path = rig.C + parent
        message = fed.must(BOB, "GET", path)["messages"][0]["id"]
        version = fed.must(ANN, "PUT", f"{path}/participants/{CAT}", {"role": "editor"})["version"]
        if control:
            fed.must(BOB, "GET", f"{path}?version={version}")
        reply = {
            "attributes": {"parent": f"{parent}#{message}"},
            "participants": [{"address": CAT, "role": "editor"}],
        }
        status, answer = fed.call(BOB, fed.nodes["beta.test"][0], "POST", rig.C[:-1], reply, f"{i}")
        if status == 403:
            denied.append(answer["message"])
        elif status not in (201, 503):
            raise rig.SetupError(f"{status} {answer}")
    return f"{len(denied)} of 5 got 403, such as: {denied[0]}" if denied else None


rig.run(scenario, domains=2)
