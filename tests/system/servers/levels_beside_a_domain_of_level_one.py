"""A member on 0.5.0 holds a conversation at its rule level, or is left out of it.

Alpha is split, beta runs this release, and gamma 0.5.0. A wish must name gamma, wherever it is
made. Gamma must get nothing of a conversation that was raised before its invitation, and stop at
the raise in one whose owner left it behind. Its other conversations must go on. Once it has
finished its upgrade, it must have everything, and what it wrote meanwhile must be there once.

Tags: quick
"""

from typing import Any

from access import give
from rig import (LATTICE, Domain, Rig, each, lattice, main, need, release, steadily,
                 within)
from shards import allow_splits, split
from sockets import Socket
from upgrades import finish, install


def wish(domain: Domain, user: str, pad: str, value: str, key: str) -> tuple[int, Any]:
    body = {"attributes": {"rules-wanted": value}}
    return domain.ask(user, "PATCH", f"/conversations/{pad}?wait=10", body, key)


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    gamma = rig.domain("gamma.test", 1, release("0.5.0"))
    allow_splits(alpha)
    rig.federate()
    each(lambda pair: pair[0].add(pair[1]), [(alpha, "ann"), (beta, "bob"), (gamma, "cat")])
    split(alpha, 0)
    both = "bob@beta.test", "cat@gamma.test"
    plain, forced = (alpha.create("ann", name, *both) for name in ("plain", "forced"))
    late, theirs = alpha.create("ann", "late", both[0]), gamma.create("cat", "theirs", both[0])
    for pad in plain, forced, late, theirs:
        beta.post("bob", pad, "before")
    gamma.post("cat", forced, "by cat")

    def document(pad: str) -> Any:
        return beta.save("bob", "GET", f"/conversations/{pad}")

    def standing(pad: str) -> str | None:
        listed = document(pad)["participants"]
        return next((one.get("status") for one in listed if one["address"] == both[1]), "absent")

    for domain, user, pad in (alpha, "ann", plain), (beta, "bob", plain), (beta, "bob", theirs):
        code, body = wish(domain, user, pad, "2", "refused")
        if code != 422 or body["error"] != "outdated" or "at gamma.test." not in body["message"]:
            return f"{user}'s wish in {pad} gets {code} {body}"
    if (answer := wish(beta, "bob", forced, "2 now", "editor"))[0] != 403:
        return f"an editor who would leave gamma behind gets {answer}"

    old_client = Socket(beta.nodes[0], beta.tokens["bob"])
    old_client.send({"open": {"conversation": late}})
    need(old_client.expect("snapshot", 30), "no snapshot")
    for answer in wish(beta, "bob", late, "2", "yes"), wish(alpha, "ann", forced, "2 now", "yes"):
        if answer[0] != 200:
            return f"a wish that can be granted gets {answer}"
    old_client.send({"open": {"conversation": plain}})
    closed = old_client.expect("closed", 30)
    if closed != {"conversation": late, "cause": "OUTDATED"} or not old_client.expect(
            "snapshot", 30, 2):
        return f"a client without a level heard {old_client.heard}"

    give(alpha, "ann", late, both[1], "editor")
    if not within(30, lambda: standing(late) == "outdated"):
        return f"an old domain's invitee stands {standing(late)}"
    for pad in plain, forced, late:
        beta.post("bob", pad, "after")
    if (levels := [document(pad)["level"] for pad in (plain, forced, late)]) != [1, 2, 2]:
        return f"the levels are {levels}"
    gamma.post("cat", plain, "still in step")
    need(wish(beta, "bob", forced, "2", "again")[0] == 200, "a needless wish is not saved")
    path = f"/conversations/{forced}/successor"
    if (answer := beta.ask("bob", "POST", path, {"name": "next"}, "next"))[0] != 201:
        return f"a successor with gamma in it gets {answer}"
    if not within(30, lambda: gamma.texts("cat", "beta.test/next") == beta.texts("bob", forced)):
        return f"of the successor, gamma has {gamma.texts('cat', 'beta.test/next')}"

    def is_stopped() -> bool:
        code, body = gamma.api("cat", "GET", f"/conversations/{forced}")
        return code == 200 and body["copy"]["state"] == "stopped"

    def read_left_out() -> tuple[int, Any]:
        answer = gamma.api("cat", "GET", f"/conversations/{late}")
        if answer[0] == 503 and gamma.nodes[0].launcher != LATTICE:
            # After a restart, 0.5.0 doubts a host for as long as the raise is its latest change.
            beta.post("bob", plain, "a later change")
        return answer

    def fault_while_old(when: str) -> str | None:
        if not within(60, is_stopped):
            return f"{when}, Cat reads {gamma.api('cat', 'GET', f'/conversations/{forced}')}"
        inbox = {one["id"] for one in gamma.save("cat", "GET", "/conversations")["conversations"]}
        if inbox != {plain, forced, theirs, "beta.test/next"}:
            return f"{when}, Cat's inbox has {inbox}"
        if (read := steadily(read_left_out)[0]) != 404:
            return f"{when}, Cat gets {read} for what she was left out of"
        gamma.post("cat", plain, when)
        return None

    if fault := fault_while_old("on 0.5.0"):
        return fault
    held = gamma.ask("cat", "POST", f"/conversations/{forced}/messages?wait=0", {"text": "held"},
                     "held")
    need(held[0] == 202, f"a post to a stopped copy gets {held}")
    for launcher, when in (LATTICE, "midway"), (release("0.5.0"), "after going back"):
        install(gamma.nodes[0], launcher)
        if fault := fault_while_old(when):
            return fault

    install(gamma.nodes[0], LATTICE)
    finish(gamma.nodes[0])
    for pad, texts in (late, ["before", "after"]), (forced, ["before", "by cat", "after", "held"]):
        if not within(90, lambda: gamma.texts("cat", pad) == ["first", *texts]):
            return f"after its upgrade, gamma has {gamma.texts('cat', pad)} of {pad}"
        gamma.post("cat", pad, "at last")
        gamma.nodes[0].cli("export", pad, export := rig.folder / pad.replace("/", "-"))
        lattice("verify", export, "--keys", beta.keys)
    if not within(30, lambda: standing(late) is None):
        return f"after the upgrade, the invitee stands {standing(late)}"
    for pad in plain, theirs:
        if (answer := wish(beta, "bob", pad, "2", "at-last"))[0] != 200:
            return f"after the upgrade, a wish in {pad} gets {answer}"
    return None if document(plain)["level"] == 2 else "a granted wish raised nothing"


main(story)
