"""A group's members get the wrong access, or a member on 0.5.0 is harmed by a group.

Alpha is split, and hosts. Beta's operator publishes a group of its directory, and lets alpha add
it. Gamma runs 0.5.0: it must be named while it is in the way, and go on meanwhile. Ann
also opens a conversation to her own domain, which Amy finds and joins. Then alpha goes, and a
member continues the conversation with its group and its ban.

Tags: quick
"""

from access import give, remove, roles
from rig import Rig, each, main, need, release, within
from shards import allow_splits, split
from teams import Team, listed

SRE = "_g.sre@beta.test"


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    gamma = rig.domain("gamma.test", 1, release("0.5.0"))
    allow_splits(alpha)
    rig.federate()
    each(lambda pair: pair[0].add(pair[1]), [(alpha, "ann"), (alpha, "amy"), (gamma, "cat")])
    split(alpha, 0)
    team = Team(beta, ["bob", "dan", "eve"], ["bob", "dan"])
    said = beta.nodes[0].cli("groups", "list")[1]
    if f"{SRE}\tpublished\talpha.test,beta.test\tSite Reliability" not in said:
        return f"the operator's list is {said}"
    pad, other = (alpha.create("ann", name, "cat@gamma.test") for name in ("pad", "other"))
    gamma.post("cat", other, "before")
    path = f"/conversations/{pad}"

    code, body = alpha.ask("ann", "PUT", f"{path}/participants/{SRE}", {"role": "editor"}, "early")
    if code != 422 or "at gamma.test" not in body["message"]:
        return f"beside 0.5.0, adding a group gets {code} {body}"
    remove(alpha, "ann", pad, "cat@gamma.test")
    give(alpha, "ann", pad, SRE, "editor")
    give(alpha, "ann", pad, "_all@gamma.test", "reader")
    if not within(30, lambda: "outdated" in str(alpha.api("ann", "GET", f"{path}/participants"))):
        return "nobody is told that the old domain's group gets nothing"
    gamma.post("cat", other, "after")

    beta.post("bob", pad, "by a member")
    if not within(30, lambda: "Bob" in str(alpha.api("ann", "GET", f"{path}/names"))):
        return "a member who has written has no name at the host"
    if (beta.read("eve", pad), listed(beta, "dan")) != (404, [pad]):
        return f"Eve reads {beta.read('eve', pad)}, and Dan has {listed(beta, 'dan')}"
    team.become("dan", "eve")
    if (beta.read("bob", pad), beta.read("eve", pad)) != (404, ["first", "by a member"]):
        return "a change of members does not count at once"
    alpha.save("ann", "PATCH", path, {"attributes": {"!ban.eve@beta.test": "1"}})
    if not within(30, lambda: beta.texts("eve", pad) == 404):
        return "a ban does not count"

    give(alpha, "ann", pad, "_open@alpha.test", "contributor")
    if (listed(alpha, "amy"), listed(alpha, "amy", "?open=true&q=member")) != ([], [pad]):
        return "Amy cannot browse, or has it unasked"
    alpha.save("amy", "PUT", f"{path}/joined")
    alpha.post("amy", pad, "joined")
    if listed(alpha, "amy") != [pad]:
        return "Amy has joined, and lacks it"

    need(within(30, lambda: "joined" in str(beta.texts("dan", pad))), "Dan lacks Amy's post")
    alpha.stop()
    made = [beta.ask("dan", "POST", f"{path}/successor", {"name": "next"}, "on") for _ in "12"]
    if made[0][0] not in (200, 201) or made[1] != made[0]:
        return f"continuing it, and repeating that, gets {made}"
    team.become("bob", "dan", "eve")
    found = roles(beta, "dan", "beta.test/next"), beta.read("eve", "beta.test/next")
    if found[0].get("_g.sre") != "editor" or found[1] != 404 or "beta.test/next" not in listed(
            beta, "bob"):
        return f"the successor has {found}"
    return None


main(story)
