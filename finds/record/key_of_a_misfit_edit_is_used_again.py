#!/usr/bin/env python3
"""After 422 `does_not_fit` or 409 `exists`, another request under the same key is saved.

A 4xx is a first answer too, so that request must get `key_reused`, and a repeat of the first must
get its first answer. With --control the first answer is 404 `no_message`.
"""

import rig

ANN = "ann@alpha.test"


def scenario(fed: rig.Federation, control: bool) -> str | None:
    node, path = fed.nodes["alpha.test"][0], rig.C + fed.create(ANN, "log")
    message = 77 if control else fed.must(ANN, "GET", path)["messages"][0]["id"]
    edit = {"version": 1, "edits": [{"position": 99, "insert": "x"}]}
    firsts: list[tuple[str, str, object]] = [("PATCH", f"{path}/messages/{message}", edit)]
    if not control:
        firsts.append(("POST", rig.C[:-1], {"name": "log"}))
    wrong = []
    for method, target, body in firsts:
        first = fed.call(ANN, node, method, target, body, method)
        other = fed.call(ANN, node, "POST", path + "/messages", {"text": "x"}, method)
        again = fed.call(ANN, node, method, target, body, method)
        if first[0] // 100 != 4 or {other[0], again[0]} & {0, 503}:
            raise rig.SetupError(f"{first} {other} {again}")
        if other[0] != 422 or again != first:
            wrong.append(f"{first[1]['error']}, then {other[0]}, then {again[1]['error']}")
    return "; ".join(wrong) or None


rig.run(scenario, domains=1)
