"""Dismissing an invitation brings back, as the only owner, someone whose removal is on its way.

Ann, of alpha, hands a conversation to Bob, of beta. Bea, also of beta, removes Ann. While that
removal is still in beta's outbox, Bob dismisses the invitation.

Right: Ann stays out. Wrong: she is the only owner, and reads on.
It is played twice: with no fault over a link of 150 ms, and with beta briefly cut off.

--control: Bob dismisses it only after Bea's removal is saved.
"""

import time

import links
from access import give, roles
from rig import CONTROL, Domain, Rig, main, until


def play(rig: Rig, alpha: Domain, beta: Domain, fault: str) -> str | None:
    pad = alpha.create("ann", fault, "bea@beta.test")
    give(alpha, "ann", pad, "bob@beta.test", "owner")
    give(alpha, "ann", pad, "ann", "editor")
    until("beta has it", lambda: beta.serving().admin("POST", "/heads", [pad])[1][0]["version"] > 2)
    time.sleep(3)

    def delete(user: str, whom: str) -> int:
        path = f"/conversations/{pad}/participants/{whom}?wait=0"
        return beta.ask(user, "DELETE", path, key=fault)[0]

    if fault == "cut-link":
        links.cut(rig, beta)
    delete("bea", "ann@alpha.test")
    if CONTROL:
        links.mend(rig, beta)
        until("the removal is saved", lambda: delete("bea", "ann@alpha.test") == 200)
    elif fault == "no-fault":
        until("the host has removed Ann", lambda: alpha.read("ann", pad) == 404)
    delete("bob", "bob@beta.test")
    links.mend(rig, beta)
    until("the removal is saved", lambda: delete("bea", "ann@alpha.test") != 202)
    until("the dismissal is answered", lambda: delete("bob", "bob@beta.test") != 202)
    beta.post("bea", pad, "not for Ann")
    removal, now = delete("bea", "ann@alpha.test"), roles(beta, "bea", pad)
    said = f"{fault}: removal got {removal}, roles are {now}, Ann reads {alpha.read('ann', pad)}"
    print(said)
    return said if removal == 200 and "ann" in now else None


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 3)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    beta.add("bea")
    links.impair(rig, [150])
    wrong = [play(rig, alpha, beta, fault) for fault in ("no-fault", "cut-link")]
    return "; ".join(filter(None, wrong)) or None


main(story)
