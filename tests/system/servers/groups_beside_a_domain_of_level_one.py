"""A domain on 0.5.0 is invited just as a group is, or a domain stretches its group.

Whichever of the two comes first, Cat must have the whole conversation, or nothing and be stated
outdated. Beta then puts whom it likes into its group, and must gain only that group's role, until
the group is removed. Once gamma has upgraded, its own group must still need an inviter of its own.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from access import give, remove
from rig import LATTICE, Domain, Rig, each, main, need, release, within
from teams import Team, listed
from upgrades import finish, install

CAT, RACES = "cat@gamma.test", 12


def standing(alpha: Domain, pad: str, address: str) -> Any:
    people = alpha.save("ann", "GET", f"/conversations/{pad}")["participants"]
    return next((one.get("status") for one in people if one["address"] == address), "absent")


def race(alpha: Domain, gamma: Domain, group: str, number: int) -> str | None:
    pad = alpha.create("ann", f"race{number}")

    def add(whom: str) -> tuple[int, Any]:
        time.sleep(0.002 * (number // 2) * (whom == (CAT, group)[number % 2]))
        path = f"/conversations/{pad}/participants/{whom}"
        return alpha.ask("ann", "PUT", path, {"role": "editor"}, whom)

    with ThreadPoolExecutor(2) as pool:
        invited, (code, body) = pool.map(add, (CAT, group))
    need(invited[0] == 200, f"inviting Cat gets {invited}")
    alpha.post("ann", pad, "later")
    print("The group came", "first." if code == 200 else "second.")
    if code == 200:
        right = within(30, lambda: standing(alpha, pad, CAT) == "outdated")
        return None if right and gamma.read("cat", pad) == 404 else f"Cat is not left out of {pad}"
    if code != 422 or "at gamma.test" not in body["message"]:
        return f"the group gets {code} {body}"
    gamma.post("cat", pad, "by cat")
    return None if gamma.read("cat", pad) == ["first", "later", "by cat"] else f"Cat lacks {pad}"


def stretch(alpha: Domain, team: Team) -> str | None:
    beta, pad = team.domain, alpha.create("ann", "pad")
    path = f"/conversations/{pad}"
    give(alpha, "ann", pad, "_all@alpha.test", "editor")
    give(alpha, "ann", pad, team.address, "contributor")
    team.become("mal")
    beta.post("mal", pad, "as a contributor")
    seen = beta.save("mal", "GET", path)
    rewrite = {"version": seen["version"], "text": "All clear"}
    for method, where, body in (("PATCH", f"/messages/{seen['messages'][0]['id']}", rewrite),
                                ("PUT", "/participants/mal@beta.test", {"role": "contributor"}),
                                ("PUT", f"/participants/{team.address}", {"role": "editor"})):
        if (answer := beta.ask("mal", method, f"{path}{where}?wait=10", body, where))[0] != 403:
            return f"a member's {method} of {where} gets {answer}"
    remove(alpha, "ann", pad, team.address)
    last = alpha.post("ann", pad, "secret")["version"]
    beta.ask("mal", "POST", f"{path}/messages?wait=10", {"text": "afterwards"}, "afterwards")
    if not within(30, lambda: beta.texts("mal", pad) == 404):
        return "the removal of the group does not count"
    held = beta.nodes[0].admin("POST", "/inspect", [pad])[1][0]["version"]
    if held != last - 1 or "afterwards" in str(alpha.read("ann", pad)):
        return f"beta holds version {held} of {last}, and Ann reads {alpha.read('ann', pad)}"
    return None


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    gamma = rig.domain("gamma.test", 1, release("0.5.0"))
    rig.federate()
    each(lambda pair: pair[0].add(pair[1]), [(alpha, "ann"), (gamma, "cat")])
    team = Team(beta, ["bob", "mal"], ["bob"])
    for number in range(RACES):
        if wrong := race(alpha, gamma, team.address, number):
            return wrong
    if wrong := stretch(alpha, team):
        return wrong

    pad, everyone = alpha.create("ann", "notice"), "_all@gamma.test"
    give(alpha, "ann", pad, "_all@alpha.test", "reader")
    give(alpha, "ann", pad, everyone, "reader")
    if not within(30, lambda: standing(alpha, pad, everyone) == "outdated"):
        return f"0.5.0's group stands {standing(alpha, pad, everyone)}"
    install(gamma.nodes[0], LATTICE)
    finish(gamma.nodes[0])
    if not within(90, lambda: standing(alpha, pad, everyone) == "unknown"):
        return f"after the upgrade, the group stands {standing(alpha, pad, everyone)}"
    if gamma.read("cat", pad) != 404 or pad in listed(gamma, "cat"):
        return "another domain has put a conversation into gamma's inboxes"
    gamma.nodes[0].cli("groups", "publish", "_all", "--inviters", "ann@alpha.test")
    give(alpha, "ann", pad, everyone, "reader")
    if not within(30, lambda: pad in listed(gamma, "cat") and not standing(alpha, pad, everyone)):
        return f"added by an inviter, the group stands {standing(alpha, pad, everyone)}"
    return None


main(story)
