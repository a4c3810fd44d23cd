"""An incident's owner keeps another company's people from rewriting it.

Alpha hosts, beta runs this release, and gamma 0.5.0. While gamma takes part, a lock must name
it. Then Ann locks the status, keeps four things to owners and makes Cy a contributor. Beta's people
must be refused all that, with a reason and their text kept. A successor on beta must have the same
controls, and the exported history must verify.

Tags: quick
"""

from typing import Any

from rig import Domain, Rig, each, lattice, main, need, release, within

BOB, CY, CAT = "bob@beta.test", "cy@beta.test", "cat@gamma.test"
EVERYONE = {"spans": [{"text": "@everyone", "attributes": {"mention": "everyone"}}]}


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    gamma = rig.domain("gamma.test", 1, release("0.5.0"))
    rig.federate()
    each(lambda pair: pair[0].add(pair[1]), [(alpha, "ann"), (beta, "bob"), (gamma, "cat")])
    beta.add("cy")
    pad = alpha.create("ann", "incident", BOB, CY, CAT)
    gamma.post("cat", pad, "by cat")
    beta.post("bob", pad, "by bob")
    theirs = gamma.create("cat", "theirs", BOB)
    beta.post("bob", theirs, "by bob")
    keys = iter(range(1000))

    def ask(domain: Domain, user: str, method: str, path: str, body: Any = None,
            where: str = pad) -> tuple[int, Any]:
        wait = "&wait=30" if "?" in path else "?wait=30"
        return domain.ask(user, method, f"/conversations/{where}{path}{wait}", body,
                          f"key-{next(keys)}")

    def read(domain: Domain, user: str, where: str = pad) -> Any:
        return domain.save(user, "GET", f"/conversations/{where}")

    status, second = (one["id"] for one in read(alpha, "ann")["messages"][:2])
    controls = dict.fromkeys([f"!lock.{status}", "!invite", "!everyone", "!title", "!summary"], "1")
    contributor = {"role": "contributor"}
    for code, body in (ask(alpha, "ann", "PATCH", "", {"attributes": controls}),
                       ask(beta, "bob", "PUT", f"/participants/{CY}", contributor),
                       ask(beta, "bob", "PUT", f"/participants/{CY}", contributor, theirs)):
        if code != 422 or "at gamma.test." not in body["message"]:
            return f"beside 0.5.0, a control gets {code} {body}"
    creation = {"participants": [{"address": CY} | contributor]}
    code, body = alpha.ask("ann", "POST", "/conversations", creation, "creation")
    if code != 422 or "Create the conversation first" not in body["message"]:
        return f"a creation with a contributor gets {code} {body}"
    for wrong in {"!lock.x": "1"}, {"!invite": "owners"}:
        if (answer := ask(alpha, "ann", "PATCH", "", {"attributes": wrong}))[0] != 400:
            return f"{wrong} gets {answer}"

    for answer in (ask(alpha, "ann", "DELETE", f"/participants/{CAT}"),
                   ask(beta, "bob", "PUT", f"/participants/{CY}", contributor),
                   ask(alpha, "ann", "PATCH", "", {"attributes": controls | {"summary": "1"}})):
        if answer[0] != 200:
            return f"without 0.5.0, a control gets {answer}"
    version = read(alpha, "ann")["version"]
    need(within(30, lambda: read(beta, "bob")["version"] >= version), "beta stays behind")
    rewrite = {"version": version, "text": "All clear"}
    for user, method, path, change, reason in (
            ("bob", "PATCH", f"/messages/{status}", rewrite, "locked"),
            ("bob", "DELETE", f"/messages/{status}?version={version}", None, "locked"),
            ("bob", "PATCH", "", {"attributes": {f"!lock.{status}": ""}}, "Only an owner"),
            ("bob", "PATCH", "", {"attributes": {"summary": ""}}, "the summary"),
            ("bob", "PATCH", "", {"title": "Solved"}, "the title"),
            ("bob", "DELETE", f"/participants/{CY}", None, "Only an owner"),
            ("bob", "PUT", f"/participants/{CAT}", {"role": "reader"}, "Only an owner"),
            ("cy", "PATCH", f"/messages/{second}", rewrite, "their own messages")):
        code, body = ask(beta, user, method, path, change)
        if code != 403 or reason not in body["message"]:
            return f"{user}'s {method} of {path} gets {code} {body}"
    if "All clear" not in str(kept := beta.save("bob", "GET", "/refused")):
        return f"of Bob's refused edit, his server keeps {kept}"

    def mention() -> Any:
        return beta.save("bob", "GET", f"/conversations/{pad}/attention").get("mention")

    for domain, user in (alpha, "ann"), (beta, "cy"):
        need(ask(domain, user, "POST", "/messages", EVERYONE)[0] == 201, "a post is not saved")
    need(within(30, lambda: str(beta.texts("bob", pad)).count("@everyone") == 2), "beta is behind")
    if (mention() or {}).get("by") != "ann@alpha.test":
        return f"Bob is alerted by {mention()}"

    path = f"/conversations/{pad}/successor"
    first, again = (beta.ask("bob", "POST", path, {"name": "next"}, "next") for _ in range(2))
    if first[0] != 201 or again != first:
        return f"a successor gets {first}, and then {again}"
    heir = read(beta, "cy", "beta.test/next")
    roles = {one["address"]: one["role"] for one in heir["participants"]}
    if roles[CY] != "contributor" or not controls.items() <= heir["attributes"].items():
        return f"the successor has {roles} and {heir['attributes']}"
    if status != heir["messages"][0]["id"]:
        return "the successor's lock is on no message"

    gamma.post("cat", theirs, "still in step")
    beta.nodes[0].cli("export", pad, export := rig.folder / "export")
    lattice("verify", export, "--keys", beta.keys)
    return None


main(story)
