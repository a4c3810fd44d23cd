"""A removal that the host refuses still makes its author an owner.

Ann, of alpha, owns a conversation. She invites Bob as a second owner and Bea as a reader or an
editor, both of beta. Bea tries to remove Ann, which she may not. While that is in beta's outbox,
Bob dismisses his invitation.

Right: Bob leaves and no role changes, since he is not the last owner. Wrong: Bea is an owner.
It is played with no fault over a link of 150 ms, and with beta briefly cut off.

--control: Bob dismisses it only after Bea's removal has been refused.
"""

import time

import links
from access import give, roles
from rig import CONTROL, Domain, Rig, main, need, until


def play(rig: Rig, alpha: Domain, beta: Domain, fault: str, role: str) -> str | None:
    pad = alpha.create("ann", f"{fault}-{role}")
    give(alpha, "ann", pad, "bea@beta.test", role)
    give(alpha, "ann", pad, "bob@beta.test", "owner")
    until("beta has it", lambda: beta.read("bob", pad) == ["first"])
    time.sleep(1)

    def delete(user: str, whom: str) -> int:
        path = f"/conversations/{pad}/participants/{whom}?wait=0"
        return beta.ask(user, "DELETE", path, key=fault)[0]

    if fault == "cut-link":
        links.cut(rig, beta)
    delete("bea", "ann@alpha.test")
    if CONTROL:
        links.mend(rig, beta)
        until("the removal is answered", lambda: delete("bea", "ann@alpha.test") != 202)
    delete("bob", "bob@beta.test")
    links.mend(rig, beta)
    until("the removal is answered", lambda: delete("bea", "ann@alpha.test") != 202)
    until("the dismissal is answered", lambda: delete("bob", "bob@beta.test") != 202)
    need(delete("bea", "ann@alpha.test") == 403, "the removal was not refused")
    now = roles(alpha, "ann", pad)
    print(said := f"{fault}: Bea was {role}, her removal of Ann got 403, and roles are {now}")
    return None if now == {"ann": "owner", "bea": role} else said


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    beta.add("bea")
    links.impair(rig, [150])
    wrong = [play(rig, alpha, beta, fault, role)
             for fault in ("no-fault", "cut-link") for role in ("reader", "editor")]
    return "; ".join(filter(None, wrong)) or None


main(story)
