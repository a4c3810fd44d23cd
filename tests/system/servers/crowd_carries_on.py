"""A member who may invite only 2,000 strangers a day continues a conversation of 12,000.

Its host is gone. The crowd is of delta, which is down and so cannot say that they have no accounts.
Gamma runs 0.5.0, and must follow the successor. A mistyped address must not use up the
day's one crowd, a second crowd must be refused, and so must 2,001 strangers who are no heirs.

Tags: quick
"""

import os
import time
from typing import Any

from rig import Rig, each, main, need, release, within

GUESTS = int(os.environ.get("LATTICE_GUESTS", 12_000))
BOB, CAT = "bob@beta.test", "cat@gamma.test"


def readers(name: str, numbers: range) -> list[dict[str, str]]:
    return [{"address": f"{name}{n}@delta.test", "role": "reader"} for n in numbers]


def story(rig: Rig) -> str | None:
    alpha, beta, delta = (rig.domain(f"{name}.test", 1) for name in ("alpha", "beta", "delta"))
    gamma = rig.domain("gamma.test", 1, release("0.5.0"))
    rig.federate()
    delta.stop()
    each(lambda pair: pair[0].add(pair[1]), [(alpha, "ann"), (beta, "bob"), (gamma, "cat")])
    beta.nodes[0].cli("accounts", "exempt", "bob", "--off")
    beta.tokens["bob"] = beta.save("bob", "POST", "/tokens", {"label": "own"})["token"]

    # Each successor adds as many as one write holds.
    pad = alpha.create("ann", "crowd", BOB, CAT)
    for first in range(0, GUESTS, 4000):
        more = readers("guest", range(first, min(first + 4000, GUESTS)))
        body = {"without": [], "participants": more}
        pad = alpha.save("ann", "POST", f"/conversations/{pad}/successor", body)["conversation"]

    def people(conversation: str) -> dict[str, str]:
        code, body = beta.ask("bob", "GET", f"/conversations/{conversation}/participants")
        return {one["address"]: one["role"] for one in body["participants"]} if code == 200 else {}

    need(within(120, lambda: len(people(pad)) == GUESTS + 3), "beta does not get the crowd")
    expected = people(pad) | {BOB: "owner"}
    del expected["guest7@delta.test"]
    alpha.stop()

    def carry_on(key: str, name: str, *newcomers: dict[str, str]) -> tuple[int, Any]:
        body = {"name": name, "without": ["guest7@delta.test"], "participants": newcomers}
        return beta.ask("bob", "POST", f"/conversations/{pad}/successor", body, key)

    for key, newcomers, error in (
            ("typo", [{"address": "nobody@beta.test", "role": "reader"}], "unknown_account"),
            ("spam", readers("stranger", range(2001)), "too_many_invitations")):
        code, answer = carry_on(key, "next", *newcomers)
        if code != 422 or answer["error"] != error:
            return f"with {len(newcomers)} newcomers it gets {code} {answer}"
    began = time.monotonic()
    code, answer = carry_on("right", "next")
    print(f"{GUESTS} people took {time.monotonic() - began:.1f} s")
    if code != 201 or carry_on("right", "next") != (code, answer):
        return f"it gets {code} {answer}, and then {carry_on('right', 'next')}"
    if people("beta.test/next") != expected:
        return f"the successor has {len(people('beta.test/next'))} of {len(expected)} people"
    code, answer = carry_on("second", "other")
    if code != 422 or "one new conversation a day" not in answer["message"] or people(
            "beta.test/other"):
        return f"a second crowd gets {code} {answer}"
    gamma.post("cat", "beta.test/next", "still here")
    return None


main(story)
